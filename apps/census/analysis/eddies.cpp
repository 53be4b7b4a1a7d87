#include "census/analysis/eddies.hpp"

#include <blockwork/detail/divisor.hpp>
#include <cmath>
#include <cstring>
#include <numbers>

#include "census/kernel.hpp"

namespace census {

namespace {

// The first four sums of EddySums::Weighted, which are added as one vector.
using Four [[gnu::vector_size(4 * sizeof(double))]] = double;

[[gnu::always_inline]] inline void add_four(const Four& more, EddySums::Weighted& weighted) {
  Four sums;
  std::memcpy(&sums, &weighted, sizeof sums);
  sums += more;
  std::memcpy(static_cast<void*>(&weighted), &sums, sizeof sums);
}

// Each of these two adds the run with an index to `sums`, and returns its area. It has `cells`
// cells from a row and a column of the block on. They copy what they need, so that it can stay in
// registers.
struct RectilinearRuns {
  const double* vorticity;
  const double* width_y;
  const double* y;
  const Geometry::Columns* before_column;

  [[gnu::always_inline]] double operator()(std::size_t run, std::size_t row, std::size_t column,
                                           std::size_t cells, double thickness,
                                           EddySums::Weighted& sums) const {
    Four west;
    Four east;
    std::memcpy(&west, before_column + column, sizeof west);
    std::memcpy(&east, before_column + column + cells, sizeof east);
    const Four widths = east - west;
    const double section = width_y[row] * thickness;
    __builtin_prefetch(vorticity + run + 128);
    add_four(section * widths * Four{1, 1, 1, y[row]}, sums);
    sums.vorticity += section * vorticity[run];
    return widths[0] * width_y[row];
  }
};

struct CurvilinearRuns {
  const double* vorticity;
  const bw::CurvilinearGrid::AreaMoments* moments;
  bool spherical;

  [[gnu::always_inline]] double operator()(std::size_t run, std::size_t /*row*/,
                                           std::size_t /*column*/, std::size_t /*cells*/,
                                           double thickness, EddySums::Weighted& sums) const {
    const auto [area, p0, p1, p2] = moments[run];
    const auto [x, cos, y] = spherical ? std::array{p1, p0, p2} : std::array{p0, 0.0F, p1};
    add_four(thickness * Four{area, x, cos, y}, sums);
    sums.vorticity += thickness * vorticity[run];
    return area;
  }
};

// Adds each run to the sums of its component. Runs come level by level.
template <class SumsOf>
BW_KERNEL EddyTable sum_components(std::span<const bw::LabelRun> runs, std::uint32_t components,
                                   const bw::RunLayout& layout, const float* min_w,
                                   const double* thicknesses, SumsOf sums_of) {
  const std::uint32_t level_stride = layout.stride(depth_axis);
  const std::uint32_t row_stride = layout.stride(y_axis);
  const bw::detail::Divisor rows(row_stride);
  EddyTable table{std::vector<EddySums>(components)};
  struct Area {
    std::uint32_t component;
    std::int32_t level;
    double area;
  };
  std::vector<Area> areas;
  std::vector<double> level_areas(components);
  std::vector<std::uint32_t> in_level(components + 1);  // each one's first run in the level
  for (std::size_t index = 0; index < runs.size();) {
    const std::uint32_t level_begin = runs[index].begin / level_stride * level_stride;
    const auto level =
        static_cast<std::int32_t>(layout.box().lower[depth_axis] + level_begin / level_stride);
    const double thickness = thicknesses[level];
    std::size_t count = 0;
    for (; index < runs.size() && runs[index].begin - level_begin < level_stride; ++index) {
      const bw::LabelRun run = runs[index];
      if (run.component == bw::LabelRun::no_component) continue;
      EddySums& sums = table.sums[run.component];
      in_level[count] = index;
      count += std::exchange(sums.end_level, level + 1) <= level ? 1 : 0;
      const std::uint32_t row = rows.quotient(run.begin - level_begin);
      const std::uint32_t column = run.begin - level_begin - row * row_stride;
      level_areas[run.component] +=
          sums_of(index, row, column, run.cells(), thickness, sums.weighted);
      sums.min_w = std::min(sums.min_w, min_w[index]);
    }
    for (const std::uint32_t first : std::span(in_level).first(count)) {
      const bw::LabelRun& run = runs[first];
      areas.push_back({run.component, level, std::exchange(level_areas[run.component], 0)});
      if (EddySums& sums = table.sums[run.component]; sums.rotation == 0) {
        sums.rotation = run.kind == 1 ? 1 : -1;
        sums.first_level = level;
      }
    }
  }
  const std::vector<std::size_t> starts = table.make_room_for_areas();
  for (const auto& [component, level, area] : areas) {
    table.areas[starts[component] + level - table.sums[component].first_level] = area;
  }
  return table;
}

std::vector<MeasuredSums> sum_measured(std::span<const bw::LabelRun> runs, std::uint32_t components,
                                       const bw::RunLayout& layout,
                                       std::span<const MeasuredSums> of_runs,
                                       const Geometry& geometry) {
  if (of_runs.empty()) return {};
  const std::size_t fields = of_runs.size() / runs.size();
  const double* const thicknesses = &geometry.width_depth[layout.box().lower[depth_axis]];
  std::vector<MeasuredSums> sums(components * fields);
  for (std::size_t index = 0; index < runs.size(); ++index) {
    const bw::LabelRun& run = runs[index];
    if (run.component == bw::LabelRun::no_component) continue;
    const double thickness = thicknesses[run.begin / layout.stride(depth_axis)];
    for (std::size_t field = 0; field < fields; ++field)
      sums[run.component * fields + field].add(of_runs[index * fields + field], thickness);
  }
  return sums;
}

struct Described {
  std::vector<Eddy> eddies;
  std::vector<Summary> summaries;
};

// The weighted mean position. On 1-D axes, the longitude is given within 180 degrees of the axis's
// middle, so that it follows the file's own convention.
std::array<double, 2> mean_position(const EddySums::Weighted& whole, const Axes& axes) {
  const double x = whole.x / whole.weight;
  const double cos = whole.cos / whole.weight;
  const double y = whole.y / whole.weight;
  if (!axes.spherical) {
    return axes.curvilinear ? axes.curvilinear->coordinates_of({x, y, 0}) : std::array{x, y};
  }
  // An eddy that circles the globe evenly has no mean longitude.
  const bool is_ring = x * x + cos * cos < 1e-13;
  if (axes.curvilinear) {
    const auto [longitude, latitude] = axes.curvilinear->coordinates_of({cos, x, y});
    return {is_ring ? undefined : longitude, latitude};
  }
  const double degrees = std::atan2(x, cos) * (180 / std::numbers::pi);
  const double middle = axes.least_longitude ? *axes.least_longitude + 180
                                             : (axes.x.values.front() + axes.x.values.back()) / 2;
  return {is_ring ? undefined : degrees + 360 * std::round((middle - degrees) / 360), y};
}

Eddy describe(const EddySums& sums, std::span<const double> areas, std::int64_t cells,
              const Geometry& geometry) {
  const Axes& axes = geometry.axes;
  const std::vector<double>& depths = axes.depth.values;
  const auto first = depths.begin() + sums.first_level;
  const auto [top, bottom] = std::minmax_element(first, first + std::ssize(areas));
  double weight = 0;
  double depth = 0;
  double widest = 0;
  for (int k = sums.first_level; const double area : areas) {
    weight += area * geometry.width_depth[k];
    depth += area * geometry.width_depth[k] * depths[k];
    widest = std::max(widest, area);
    ++k;
  }
  const auto [x, y] = mean_position(sums.weighted, axes);
  return {.cells = cells,
          .rotation = sums.rotation,
          .top_level = static_cast<std::uint32_t>(top - depths.begin()),
          .bottom_level = static_cast<std::uint32_t>(bottom - depths.begin()),
          .x = static_cast<float>(x),
          .y = static_cast<float>(y),
          .depth = static_cast<float>(depth / weight),
          .min_w = sums.min_w,
          .mean_vorticity = static_cast<float>(sums.weighted.vorticity / sums.weighted.weight),
          .area = widest};
}

}  // namespace

void label_cores(Cores cores, const bw::RunLayout& layout, const Geometry& geometry,
                 const bw::Labeller& labeller, bw::Labelling& labelling, const bw::Block& block) {
  const auto measure = [&](std::span<const bw::LabelRun> runs, std::uint32_t components) {
    const auto table_by = [&](auto sums_of) {
      EddyTable table = sum_components(runs, components, layout, cores.min_w.data(),
                                       geometry.width_depth.data(), sums_of);
      table.measured = sum_measured(runs, components, layout, cores.measured, geometry);
      return bw::to_bytes(table);
    };
    const Axes& axes = geometry.axes;
    if (axes.curvilinear) {
      return table_by(
          CurvilinearRuns{cores.vorticity.data(), cores.moments.data(), axes.spherical});
    }
    const bw::Coords& first = layout.box().lower;
    return table_by(RectilinearRuns{cores.vorticity.data(), &geometry.width_y[first[y_axis]],
                                    &axes.y.values[first[y_axis]],
                                    &geometry.before_column[first[x_axis]]});
  };
  labeller.add_snapshot(labelling, block, std::move(cores.runs), measure);
}

bw::Bytes describe_eddies(const bw::RegionTable& eddies, const Geometry& geometry) {
  const auto [sums, all_areas, measured] = bw::from_bytes<EddyTable>(eddies.measures);
  Described described;
  described.summaries.reserve(measured.size());
  for (const MeasuredSums& one : measured) described.summaries.push_back(one.summary());
  described.eddies.reserve(sums.size());
  for (std::size_t i = 0, area = 0; i < sums.size(); area += sums[i++].levels()) {
    const std::span areas(&all_areas[area], sums[i].levels());
    described.eddies.push_back(describe(sums[i], areas, eddies.regions[i].cells, geometry));
  }
  return bw::to_bytes(described);
}

void add_rows(const bw::RegionTable& eddies, CatalogRows& rows) {
  auto [described, summaries] = bw::from_bytes<Described>(eddies.measures);
  const std::size_t fields = summaries.empty() ? 0 : summaries.size() / described.size();
  const Summary* const first = summaries.data();
  rows.summaries.push_back(std::make_shared<const std::vector<Summary>>(std::move(summaries)));
  if (rows.all.empty()) rows.all.reserve(described.size());
  for (std::size_t i = 0; i < described.size(); ++i) {
    rows.all.push_back({eddies.regions[i].id, eddies.tracks[i], eddies.snapshot, described[i],
                        first + i * fields});
  }
}

}  // namespace census
