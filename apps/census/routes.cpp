#include "census/routes.hpp"

#include <algorithm>

namespace census {
namespace {

// Where blocks hold many snapshots, this many share the collecting. More would add to every block's
// links.
constexpr std::int64_t most_collectors = 16;

}  // namespace

bw::BlockId first_block_of(const bw::Decomposition& decomposition, std::int64_t snapshot) {
  return decomposition.owner({snapshot, 0, 0, 0});
}

bw::BlockId collector_of(const bw::Decomposition& decomposition, std::int64_t snapshot) {
  const bw::Coords& blocks = decomposition.grid().blocks;
  const std::int64_t holders = per_snapshot(blocks);
  const bw::BlockId first = first_block_of(decomposition, snapshot);
  // Far apart among the holders, and so on different workers.
  const std::int64_t step = std::max<std::int64_t>(holders / most_collectors, 1);
  return first + static_cast<std::uint32_t>(snapshot % most_collectors * step % holders);
}

std::optional<bw::BlockId> block_after(const bw::Decomposition& decomposition, bw::BlockId block,
                                       std::int64_t snapshot, Axis axis) {
  const bw::Grid& grid = decomposition.grid();
  const bw::Box bounds = decomposition.bounds(block);
  bw::Coords cell = bounds.lower;
  cell[axis] = axis == time_axis ? snapshot + 1 : bounds.upper[axis];
  if (cell[axis] == grid.cells[axis] && !grid.periodic[axis]) return std::nullopt;
  return decomposition.owner(cell);
}

bw::Links links_to_blocks_after(const bw::Decomposition& decomposition) {
  return {decomposition.block_count(), [&](bw::BlockId block) {
            const std::int64_t last = decomposition.bounds(block).upper[time_axis] - 1;
            std::vector<bw::BlockId> targets{block};  // for the next of its own snapshots
            for (const Axis axis : {time_axis, depth_axis, y_axis, x_axis}) {
              if (const auto next = block_after(decomposition, block, last, axis)) {
                targets.push_back(*next);
              }
            }
            return targets;
          }};
}

bw::Links links_to_collectors(const bw::Decomposition& decomposition) {
  return {decomposition.block_count(), [&](bw::BlockId block) {
            const bw::Box bounds = decomposition.bounds(block);
            std::vector<bw::BlockId> targets;
            for (std::int64_t t = 0; t < std::min(bounds.shape()[time_axis], most_collectors);
                 ++t) {
              targets.push_back(collector_of(decomposition, bounds.lower[time_axis] + t));
            }
            return targets;
          }};
}

bw::Links links_to_next_collectors(const bw::Decomposition& decomposition) {
  std::vector<std::vector<bw::BlockId>> targets(decomposition.block_count());
  for (std::int64_t t = 1; t < decomposition.grid().cells[time_axis]; ++t) {
    targets[collector_of(decomposition, t - 1).value].push_back(collector_of(decomposition, t));
  }
  return {decomposition.block_count(), [&](bw::BlockId block) { return targets[block.value]; }};
}

}  // namespace census
