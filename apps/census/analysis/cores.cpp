#include "census/analysis/cores.hpp"

#include <numeric>

#include "census/analysis/core_runs.hpp"
#include "census/kernel.hpp"

namespace census {

namespace {

using Run = CoreRuns::Run;

// Each of these two is given the cells of a run in turn, and then stores their sums.
struct RectilinearSums {
  const double* widths;
  double vorticity = 0;

  void prefetch(std::size_t /*count*/) const {}
  void add(std::size_t cell, float value) { vorticity += widths[cell] * value; }
  void store(Cores& cores, std::size_t run) const { cores.vorticity[run] = vorticity; }
};

struct CurvilinearSums {
  const bw::CurvilinearGrid::AreaMoments* cells;
  double vorticity = 0;
  std::array<double, 4> moments{};

  // The moments of a whole grid are too many for the cache.
  [[gnu::always_inline]] void prefetch(std::size_t count) const {
    constexpr std::size_t in_line = cache_line_bytes / sizeof *cells;
    for (std::size_t cell = 0; cell + 1 < count; cell += in_line) __builtin_prefetch(cells + cell);
    __builtin_prefetch(cells + count - 1);
  }
  void add(std::size_t cell, float value) {
    vorticity += static_cast<double>(cells[cell][0]) * value;
    for (int k = 0; k < 4; ++k) moments[k] += cells[cell][k];
  }
  void store(Cores& cores, std::size_t run) const {
    cores.vorticity[run] = vorticity;
    for (int k = 0; k < 4; ++k) cores.moments[run][k] = static_cast<float>(moments[k]);
  }
};

// The indices of runs, grouped by their lengths. Group 0 has those that are too long for the
// others.
struct ByLength {
  static constexpr std::uint32_t groups = 17;

  explicit ByLength(std::span<const Run> runs) : indices(runs.size()) {
    const auto group_of = [](const Run& run) { return run.cells < groups ? run.cells : 0; };
    for (const Run& run : runs) ++starts[group_of(run)];
    std::partial_sum(starts.begin(), starts.end(), starts.begin());
    for (std::uint32_t i = runs.size(); i-- > 0;) indices[--starts[group_of(runs[i])]] = i;
  }

  std::array<std::uint32_t, groups + 1> starts{};
  std::vector<std::uint32_t> indices;
};

// Stores the sums of the runs from the index `first` on. It takes one length after another, each
// with its own unrolled loop, so that no branch waits for the end of a run.
template <std::uint32_t Group = 0>
[[gnu::always_inline]] inline void sum_runs(std::span<const Run> runs, const ByLength& sorted,
                                            const Slice& slice, const auto& zero_for,
                                            std::size_t first, Cores& cores) {
  for (std::uint32_t i = sorted.starts[Group]; i < sorted.starts[Group + 1]; ++i) {
    const Run& later = runs[sorted.indices[std::min<std::size_t>(i + 8, runs.size() - 1)]];
    zero_for(later).prefetch(Group > 0 ? Group : later.cells);
    const std::uint32_t index = sorted.indices[i];
    const Run& run = runs[index];
    const float* const w = &slice.w[run.candidate];
    const float* const vorticity = &slice.vorticity[run.candidate];
    float min_w = 0;
    auto sums = zero_for(run);
    for (std::size_t cell = 0; cell < (Group > 0 ? Group : run.cells); ++cell) {
      min_w = std::min(w[cell], min_w);
      sums.add(cell, vorticity[cell]);
    }
    cores.min_w[first + index] = min_w;
    sums.store(cores, first + index);
  }
  if constexpr (Group + 1 < ByLength::groups) {
    sum_runs<Group + 1>(runs, sorted, slice, zero_for, first, cores);
  }
}

BW_KERNEL void sum_rectilinear(std::span<const Run> runs, const Slice& slice, const double* widths,
                               std::size_t first, Cores& cores) {
  const auto zero_for = [&](const Run& run) { return RectilinearSums{widths + run.column}; };
  sum_runs(runs, ByLength(runs), slice, zero_for, first, cores);
}

BW_KERNEL void sum_curvilinear(std::span<const Run> runs, const Slice& slice,
                               const bw::CurvilinearGrid::Metrics& metrics, std::size_t first,
                               Cores& cores) {
  const auto zero_for = [&](const Run& run) {
    return CurvilinearSums{metrics.at(run.row, run.column).moments};
  };
  cores.moments.resize(first + runs.size());
  sum_runs(runs, ByLength(runs), slice, zero_for, first, cores);
}

// Growing by doubling would copy the runs several times, and leave a third of the memory unused.
// Levels are much alike, so the first tell how much room the rest need.
void reserve_for(std::int64_t levels, Cores& cores) {
  const std::size_t each = cores.runs.size() / cores.levels;
  if (cores.levels == levels || cores.runs.size() + each <= cores.runs.capacity()) return;
  const std::size_t expected = cores.runs.size() + each * (levels - cores.levels);
  const std::size_t count = std::min(expected + expected / 16, 32 * cores.runs.size());
  cores.runs.reserve(count);
  cores.min_w.reserve(count);
  cores.vorticity.reserve(count);
  if (!cores.moments.empty()) cores.moments.reserve(count);
}

}  // namespace

void add_cores(Cores& cores, const Slice& slice, float threshold, const bw::Box& bounds,
               const Geometry& geometry) {
  const bw::Coords shape = bounds.shape();
  std::optional<bw::CurvilinearGrid::Metrics> metrics;
  if (geometry.axes.curvilinear) metrics = geometry.axes.curvilinear->metrics(bounds);
  bw::Box snapshot = bounds;
  snapshot.upper[time_axis] = snapshot.lower[time_axis] + 1;
  const bw::RunLayout layout(snapshot);
  const std::uint32_t level_begin = cores.levels * layout.stride(depth_axis);
  const std::uint32_t row_stride = layout.stride(y_axis);
  for (CoreRuns bands(slice, shape[x_axis], threshold); !bands.is_done();) {
    const std::span<const Run> runs = bands.next_band();
    const std::size_t first = cores.runs.size();
    cores.runs.resize(first + runs.size());
    std::ranges::transform(runs, cores.runs.data() + first, [&](const Run& run) {
      const std::uint32_t begin = level_begin + run.row * row_stride + run.column;
      return bw::LabelRun{begin, begin + run.cells, slice.vorticity[run.candidate] > 0};
    });
    cores.min_w.resize(cores.runs.size());
    cores.vorticity.resize(cores.runs.size());
    if (metrics) {
      sum_curvilinear(runs, slice, *metrics, first, cores);
    } else {
      sum_rectilinear(runs, slice, &geometry.width_x[bounds.lower[x_axis]], first, cores);
    }
  }
  ++cores.levels;
  reserve_for(shape[depth_axis], cores);
}

}  // namespace census
