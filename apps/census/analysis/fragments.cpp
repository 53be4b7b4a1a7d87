#include "census/analysis/fragments.hpp"

#include <bit>
#include <blockwork/algorithms/disjoint_sets.hpp>

#include "census/kernel.hpp"

namespace census {

void Fragment::add(const Fragment& other) {
  first_cell = std::min(first_cell, other.first_cell);
  cells += other.cells;
  weight += other.weight;
  x += other.x;
  cos += other.cos;
  y += other.y;
  vorticity += other.vorticity;
  min_w = std::min(min_w, other.min_w);
  rotation = other.rotation;
  first_level = std::min(first_level, other.first_level);
  end_level = std::max(end_level, other.end_level);
}

namespace {

// The key is twice the column, plus 1 if the vorticity is positive. So along a run, each key is 2
// more than the one before.
struct Core {
  std::uint32_t key;
  Candidate cell;
};
constexpr std::uint32_t no_key = UINT32_MAX - 2;

// Lists the cores of one row, and then `no_key`. Returns the next row's candidates. Which of them
// are cores cannot be foreseen, so this does not branch on it.
const Candidate* pick_cores(std::span<const std::uint64_t> mask, const Candidate* next,
                            float threshold, Core* out) {
  for (std::size_t word = 0; word < mask.size(); ++word) {
    for (std::uint64_t bits = mask[word]; bits != 0; bits &= bits - 1) {
      const Candidate cell = *next++;
      const auto column = static_cast<std::uint32_t>(word * 64 + std::countr_zero(bits));
      *out = {2 * column + static_cast<std::uint32_t>(cell.vorticity > 0), cell};
      out += static_cast<int>(cell.w < threshold);
    }
  }
  out->key = no_key;
  return next;
}

// Each of these two is given the cells of a run in turn, and then adds their sums to `cores`.
struct RectilinearSums {
  const double* widths;
  double vorticity = 0;

  void add(std::uint32_t column, float value) { vorticity += widths[column] * value; }
  void finish(Cores& cores, std::uint32_t /*column*/) const {
    cores.vorticity.push_back(vorticity);
  }
};

struct CurvilinearSums {
  const bw::CurvilinearGrid::AreaMoments* cells;
  const bw::CurvilinearGrid::AreaMoments* later_row;
  double vorticity = 0;
  std::array<double, 4> moments{};

  void add(std::uint32_t column, float value) {
    vorticity += static_cast<double>(cells[column][0]) * value;
    for (int k = 0; k < 4; ++k) moments[k] += cells[column][k];
  }
  void finish(Cores& cores, std::uint32_t column) const {
    // The eddy goes on in the next rows, which lie too far away for the processor to foresee.
    prefetch(reinterpret_cast<const std::byte*>(later_row + column), 192);
    cores.vorticity.push_back(vorticity);
    std::ranges::transform(moments, cores.moments.emplace_back().begin(),
                           [](double sum) { return static_cast<float>(sum); });
  }
};

void add_runs(const Core* core, std::uint32_t row_begin, const auto& zero, Cores& cores) {
  while (core->key != no_key) {
    const std::uint32_t first_key = core->key;
    std::uint32_t key = first_key;
    float min_w = 0;
    auto sums = zero;
    for (; core->key == key; ++core, key += 2) {
      min_w = std::min(min_w, core->cell.w);
      sums.add(key / 2, core->cell.vorticity);
    }
    cores.runs.push_back({row_begin + first_key / 2, row_begin + key / 2, first_key % 2});
    cores.min_w.push_back(min_w);
    sums.finish(cores, first_key / 2);
  }
}

// A run's area, and its share of a Fragment's sums.
struct RunSums {
  double area;
  double weight;
  double x;
  double cos;
  double y;
  double vorticity;
};

class Labeller {
 public:
  Labeller(Cores cores, const bw::Box& bounds, const Geometry& geometry)
      : cores_(std::move(cores)),
        geometry_(geometry),
        lower_(bounds.lower),
        shape_(bounds.shape()) {
    const bw::Coords cells = geometry.axes.shape();
    for (const Axis axis : {depth_axis, y_axis, x_axis}) {
      const bool wraps = axis == x_axis && geometry.axes.periodic();
      open_below_[axis] = wraps || bounds.lower[axis] > 0;
      open_above_[axis] = wraps || bounds.upper[axis] < cells[axis];
    }
  }

  Labelled finish(std::int64_t min_cells) {
    const auto [set_of, sets] = connect();
    std::vector<Fragment> all(sets);
    std::vector<bool> open(sets);
    std::vector<double> run_areas(runs_.size());
    for (std::size_t i = 0; i < runs_.size(); ++i) {
      const Place place = place_of(i);
      const RunSums sums = sums_of(i, place);
      run_areas[i] = sums.area;
      all[set_of[i]].add(measure(i, place, sums));
      for_each_open_side(i, place, [&, set = set_of[i]](auto&&...) { open[set] = true; });
    }

    Labelled result;
    BlockComponents& findings = result.findings;
    constexpr std::uint32_t dropped = UINT32_MAX;
    std::vector<std::uint32_t> kept_as(sets, dropped);
    std::vector<std::int64_t> level_zero;  // where each fragment's area at level 0 would be
    std::int64_t levels = 0;
    for (std::uint32_t set = 0; set < sets; ++set) {
      if (all[set].cells < min_cells && !open[set]) continue;
      kept_as[set] = findings.fragments.size();
      findings.fragments.push_back(all[set]);
      level_zero.push_back(levels - all[set].first_level + lower_[depth_axis]);
      levels += all[set].end_level - all[set].first_level;
    }

    findings.areas.resize(levels);
    result.outline.lower[time_axis].reserve(runs_.size());
    for (std::size_t i = 0; i < runs_.size(); ++i) {
      const std::uint32_t fragment = kept_as[set_of[i]];
      if (fragment == dropped) continue;
      runs_[i].label += 2 * fragment;
      const Place place = place_of(i);
      findings.areas[level_zero[fragment] + place.level] += run_areas[i];
      result.outline.lower[time_axis].push_back(runs_[i]);
      for_each_open_side(
          i, place, [&](auto side, Axis axis, std::uint32_t begin, std::uint32_t cells) {
            (result.outline.*side)[axis].push_back({begin, begin + cells, runs_[i].label});
          });
    }
    return result;
  }

 private:
  // Where a run starts in the block.
  struct Place {
    std::uint32_t level;
    std::uint32_t row;
    std::uint32_t column;
  };

  Place place_of(std::size_t run) const {
    const auto columns = static_cast<std::uint32_t>(shape_[x_axis]);
    const auto rows = static_cast<std::uint32_t>(shape_[y_axis]);
    const std::uint32_t line = runs_[run].begin / columns;
    return {line / rows, line % rows, runs_[run].begin % columns};
  }

  bw::DisjointSets::Numbering connect() const {
    bw::DisjointSets sets(runs_.size());
    const auto join_levels = [&](std::size_t a, std::int64_t shift, std::size_t b) {
      const auto level = [&](std::size_t k) {
        return std::span(runs_).subspan(level_starts_[k], level_starts_[k + 1] - level_starts_[k]);
      };
      for_each_meeting(level(a), shift, level(b), [&](std::size_t i, std::size_t j, std::uint32_t) {
        sets.join(level_starts_[a] + i, level_starts_[b] + j);
      });
    };
    for (std::size_t k = 0; k + 1 < level_starts_.size(); ++k) {
      join_levels(k, shape_[x_axis], k);
      if (k > 0) join_levels(k - 1, shape_[y_axis] * shape_[x_axis], k);
    }
    return std::move(sets).number();
  }

  RunSums sums_of(std::size_t run, const Place& place) const {
    const double thickness = geometry_.width_depth[lower_[depth_axis] + place.level];
    if (geometry_.axes.curvilinear) {
      const auto [area, p0, p1, p2] = cores_.moments[run];
      const auto [x, cos, y] =
          geometry_.axes.spherical ? std::array{p1, p0, p2} : std::array{p0, 0.0F, p1};
      return {area,          thickness * area,
              thickness * x, thickness * cos,
              thickness * y, thickness * cores_.vorticity[run]};
    }
    const std::int64_t j = lower_[y_axis] + place.row;
    const Geometry::Columns* west = &geometry_.before_column[lower_[x_axis] + place.column];
    const Geometry::Columns* east = west + (runs_[run].end - runs_[run].begin);
    const double width = east->width - west->width;
    const double section = geometry_.width_y[j] * thickness;
    return {width * geometry_.width_y[j],
            section * width,
            section * (east->x - west->x),
            section * (east->cos - west->cos),
            section * width * geometry_.axes.y.values[j],
            section * cores_.vorticity[run]};
  }

  Fragment measure(std::size_t run, Place place, const RunSums& sums) const {
    const std::int64_t k = lower_[depth_axis] + place.level;
    const std::int64_t j = lower_[y_axis] + place.row;
    const std::int64_t i = lower_[x_axis] + place.column;
    const std::int64_t cells = runs_[run].end - runs_[run].begin;
    return {.first_cell = (k * std::ssize(geometry_.ay) + j) * std::ssize(geometry_.ax) + i,
            .cells = cells,
            .weight = sums.weight,
            .x = sums.x,
            .cos = sums.cos,
            .y = sums.y,
            .vorticity = sums.vorticity,
            .min_w = cores_.min_w[run],
            .rotation = runs_[run].positive() ? 1 : -1,
            .first_level = static_cast<std::int32_t>(k),
            .end_level = static_cast<std::int32_t>(k + 1)};
  }

  // Calls `visit(side, axis, begin, cells)` for each side with a neighbor on which a run lies.
  void for_each_open_side(std::size_t run, Place place, const auto& visit) const {
    const auto [level, row, column] = place;
    const std::uint32_t cells = runs_[run].end - runs_[run].begin;
    const auto check = [&](Axis axis, std::int64_t first, std::int64_t end, std::int64_t begin,
                           std::uint32_t count) {
      if (open_below_[axis] && first == 0) visit(&FaceRuns::lower, axis, begin, count);
      if (open_above_[axis] && end == shape_[axis]) visit(&FaceRuns::upper, axis, begin, count);
    };
    check(depth_axis, level, level + 1, row * shape_[x_axis] + column, cells);
    check(y_axis, row, row + 1, level * shape_[x_axis] + column, cells);
    check(x_axis, column, column + cells, level * shape_[y_axis] + row, 1);
  }

  Cores cores_;
  std::vector<Run>& runs_ = cores_.runs;
  const std::vector<std::size_t>& level_starts_ = cores_.level_starts;
  const Geometry& geometry_;
  bw::Coords lower_;
  bw::Coords shape_;
  std::array<bool, bw::max_axes> open_below_{};
  std::array<bool, bw::max_axes> open_above_{};
};

}  // namespace

void add_cores(Cores& cores, const Slice& slice, float threshold, const bw::Box& bounds,
               const Geometry& geometry) {
  const bw::Coords shape = bounds.shape();
  std::optional<bw::CurvilinearGrid::Metrics> metrics;
  if (geometry.axes.curvilinear) metrics = geometry.axes.curvilinear->metrics(bounds);
  const std::int64_t level = std::ssize(cores.level_starts) - 1;
  const std::size_t words = divide_up(shape[x_axis], 64);
  std::vector<Core> row_cores(shape[x_axis] + 1);
  const Candidate* next = slice.candidates.data();
  for (std::int64_t row = 0; row < shape[y_axis]; ++row) {
    next = pick_cores({&slice.mask[row * words], words}, next, threshold, row_cores.data());
    const std::uint32_t begin = (level * shape[y_axis] + row) * shape[x_axis];
    if (metrics) {
      const CurvilinearSums zero{metrics->at(row, 0).moments, metrics->at(row + 2, 0).moments};
      add_runs(row_cores.data(), begin, zero, cores);
    } else {
      add_runs(row_cores.data(), begin, RectilinearSums{&geometry.width_x[bounds.lower[x_axis]]},
               cores);
    }
  }
  cores.level_starts.push_back(cores.runs.size());
}

Labelled label_cores(Cores cores, const bw::Box& bounds, const Geometry& geometry,
                     std::int64_t min_cells) {
  return Labeller(std::move(cores), bounds, geometry).finish(min_cells);
}

}  // namespace census
