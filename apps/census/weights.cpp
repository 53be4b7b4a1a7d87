#include "census/weights.hpp"

#include <algorithm>
#include <numeric>

#include "census/kernel.hpp"

namespace census {
namespace {

// See journal/census-death.md for these.
constexpr float cost_of_land = 0.3F;  // where sea costs 1
constexpr std::int64_t max_levels = 4;
constexpr std::int64_t min_rows = 4;
constexpr std::int64_t max_rows = 32;
// The sample is read before any worker starts, so it has to be small.
constexpr std::int64_t min_cells_for_each_sampled = 1024;

// Some cells of an axis, evenly spread.
struct Samples {
  std::int64_t cells;
  std::int64_t count;

  std::int64_t at(std::int64_t index) const { return (2 * index + 1) * cells / (2 * count); }

  // Each sample stands for an equal stretch of the axis. Calls `visit(index, common)` for each
  // whose stretch has `common` cells between `lower` and `upper`.
  void for_each_in(std::int64_t lower, std::int64_t upper, const auto& visit) const {
    for (std::int64_t i = lower * count / cells; i * cells < upper * count; ++i) {
      const std::int64_t common =
          std::min(upper * count, (i + 1) * cells) - std::max(lower * count, i * cells);
      visit(i, static_cast<double>(common) / static_cast<double>(count));
    }
  }
};

}  // namespace

std::vector<float> weigh_blocks(Source& source, const bw::Decomposition& decomposition,
                                bool zero_is_land) {
  const bw::Coords& cells = decomposition.grid().cells;
  const bw::Coords& blocks = decomposition.blocks();
  const std::int64_t in_snapshot = per_snapshot(blocks);
  const Samples levels{cells[depth_axis], std::min(blocks[depth_axis], max_levels)};
  const std::int64_t columns = cells[x_axis];
  const std::int64_t affordable =
      cells.product() / min_cells_for_each_sampled / columns / levels.count;
  const Samples rows{cells[y_axis], std::min({cells[y_axis], max_rows, affordable})};
  if (in_snapshot == 1 || rows.count < min_rows) return {};

  std::vector<Line> lines;
  for (std::int64_t k = 0; k < levels.count; ++k) {
    for (std::int64_t j = 0; j < rows.count; ++j) lines.push_back({levels.at(k), rows.at(j)});
  }
  const std::vector<float> sea = source.guess_sea(lines, zero_is_land);
  const float open_sea = sea.empty() ? 0 : std::ranges::max(sea);
  if (open_sea == 0) return {};

  std::vector<double> costs(in_snapshot);  // of one snapshot
  for (std::int64_t block = 0; block < in_snapshot; ++block) {
    const bw::Box box = decomposition.bounds(bw::BlockId(block));
    levels.for_each_in(
        box.lower[depth_axis], box.upper[depth_axis], [&](std::int64_t k, double deep) {
          rows.for_each_in(box.lower[y_axis], box.upper[y_axis], [&](std::int64_t j, double high) {
            const auto line = sea.begin() + (k * rows.count + j) * columns;
            const double wet =
                std::reduce(line + box.lower[x_axis], line + box.upper[x_axis], 0.0) / open_sea;
            const auto wide = static_cast<double>(box.shape()[x_axis]);
            costs[block] += deep * high * (cost_of_land * wide + (1 - cost_of_land) * wet);
          });
        });
  }
  std::vector<float> weights;
  for (std::int64_t first = 0; first < blocks.product(); first += in_snapshot) {
    const auto snapshots =
        static_cast<double>(decomposition.bounds(bw::BlockId(first)).shape()[time_axis]);
    for (const double cost : costs) weights.push_back(static_cast<float>(cost * snapshots));
  }
  return weights;
}

}  // namespace census
