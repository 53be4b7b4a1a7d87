#include "census/analysis/eddies.hpp"

#include <blockwork/detail/divisor.hpp>
#include <cmath>
#include <numbers>

#include "census/kernel.hpp"

namespace census {

void EddySums::Weighted::add(const Weighted& other) {
  weight += other.weight;
  x += other.x;
  cos += other.cos;
  y += other.y;
  vorticity += other.vorticity;
}

void EddySums::add(const EddySums& other) {
  weighted.add(other.weighted);
  min_w = std::min(min_w, other.min_w);
  if (other.first_level < first_level) {
    areas.insert(areas.begin(), first_level - other.first_level, 0);
    first_level = other.first_level;
  }
  const std::size_t offset = other.first_level - first_level;
  areas.resize(std::max(areas.size(), offset + other.areas.size()));
  for (std::size_t k = 0; k < other.areas.size(); ++k) areas[offset + k] += other.areas[k];
}

namespace {

struct RunSums {
  double area;
  EddySums::Weighted weighted;
};

// The sums of the run with this index, which has `cells` cells from the column `i` of row `j` on.
[[gnu::always_inline]] inline RunSums sums_of(const Cores& cores, std::size_t run, std::int64_t j,
                                              std::int64_t i, std::uint32_t cells, double thickness,
                                              const Geometry& geometry) {
  if (geometry.axes.curvilinear) {
    const auto [area, p0, p1, p2] = cores.moments[run];
    const auto [x, cos, y] =
        geometry.axes.spherical ? std::array{p1, p0, p2} : std::array{p0, 0.0F, p1};
    return {area,
            {thickness * area, thickness * x, thickness * cos, thickness * y,
             thickness * cores.vorticity[run]}};
  }
  const Geometry::Columns* west = &geometry.before_column[i];
  const Geometry::Columns* east = west + cells;
  const double width = east->width - west->width;
  const double section = geometry.width_y[j] * thickness;
  return {width * geometry.width_y[j],
          {section * width, section * (east->x - west->x), section * (east->cos - west->cos),
           section * width * geometry.axes.y.values[j], section * cores.vorticity[run]}};
}

// Adds each run to the sums of its component. Runs come level by level.
BW_KERNEL void add_runs(std::span<const bw::LabelRun> runs, const Cores& cores,
                        const bw::RunLayout& layout, const Geometry& geometry,
                        std::span<EddySums> all) {
  const bw::Box box = layout.box();
  const std::uint32_t level_stride = layout.stride(depth_axis);
  const std::uint32_t row_stride = layout.stride(y_axis);
  const bw::detail::Divisor rows(row_stride);
  for (std::size_t index = 0; index < runs.size();) {
    const std::uint32_t level_begin = runs[index].begin / level_stride * level_stride;
    const auto level =
        static_cast<std::int32_t>(box.lower[depth_axis] + level_begin / level_stride);
    const double thickness = geometry.width_depth[level];
    for (; index < runs.size() && runs[index].begin - level_begin < level_stride; ++index) {
      const bw::LabelRun& run = runs[index];
      if (run.component == bw::LabelRun::no_component) continue;
      EddySums& sums = all[run.component];
      // A component skips no level.
      if (sums.areas.empty()) {
        sums.rotation = run.kind == 1 ? 1 : -1;
        sums.first_level = level;
        sums.areas.reserve(box.upper[depth_axis] - level);
      }
      if (level - sums.first_level == std::ssize(sums.areas)) sums.areas.push_back(0);
      const std::uint32_t row = rows.quotient(run.begin - level_begin);
      const std::uint32_t column = run.begin - level_begin - row * row_stride;
      const auto [area, weighted] =
          sums_of(cores, index, box.lower[y_axis] + row, box.lower[x_axis] + column, run.cells(),
                  thickness, geometry);
      sums.areas.back() += area;
      sums.weighted.add(weighted);
      sums.min_w = std::min(sums.min_w, cores.min_w[index]);
    }
  }
}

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

Eddy describe(const EddySums& sums, std::int64_t cells, const Geometry& geometry) {
  const Axes& axes = geometry.axes;
  const std::vector<double>& depths = axes.depth.values;
  const auto first = depths.begin() + sums.first_level;
  const auto [top, bottom] = std::minmax_element(first, first + std::ssize(sums.areas));
  double weight = 0;
  double depth = 0;
  double widest = 0;
  for (int k = sums.first_level; const double area : sums.areas) {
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
    std::vector<EddySums> all(components);
    add_runs(runs, cores, layout, geometry, all);
    return bw::to_bytes(all);
  };
  labeller.add_snapshot(labelling, block, std::move(cores.runs), measure);
}

void add_rows(const bw::RegionTable& eddies, const Geometry& geometry, std::vector<Row>& rows) {
  const auto sums = bw::from_bytes<std::vector<EddySums>>(eddies.measures);
  if (rows.empty()) rows.reserve(sums.size());
  for (std::size_t i = 0; i < sums.size(); ++i) {
    const auto [id, cells] = eddies.regions[i];
    rows.push_back({id, eddies.tracks[i], eddies.snapshot, describe(sums[i], cells, geometry)});
  }
}

}  // namespace census
