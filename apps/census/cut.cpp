#include "census/cut.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <blockwork/errors.hpp>

#include "census/analysis/stages.hpp"
#include "census/kernel.hpp"

namespace census {
namespace {

// Runs count the cells of one snapshot of a block in 32 bits, and are shifted by up to as many.
constexpr std::int64_t most_block_cells = INT32_MAX;

// Where blocks hold many snapshots, this many share the collecting. More would add to every block's
// links.
constexpr std::int64_t most_collectors = 16;

std::int64_t snapshot_cells(const bw::Coords& shape) { return shape.product() / shape[time_axis]; }

// The shape of a block: whole grains, with rows long enough to read fast and short enough for the
// cache, and enough of them that ghosts are a small share.
bw::Coords default_block(const bw::Coords& cells, const bw::Coords& grain) {
  constexpr std::int64_t least_cells = 1 << 17;
  constexpr std::int64_t most_cells = 1 << 23;
  constexpr std::int64_t least_blocks = 64;
  bw::Coords shape = cells;
  const auto limit = [&](Axis axis, std::int64_t most) {
    const std::int64_t even = divide_up(cells[axis], divide_up(cells[axis], most));
    shape[axis] = std::min(round_up(even, grain[axis]), cells[axis]);
  };
  const auto wants_smaller = [&] {
    return shape.product() > most_cells ||
           (shape.product() >= 2 * least_cells && cells.product() / shape.product() < least_blocks);
  };
  const auto halve = [&](Axis axis, std::int64_t least) {
    for (std::int64_t most = shape[axis] / 2; most >= least && wants_smaller(); most /= 2) {
      limit(axis, most);
    }
  };
  limit(time_axis, divide_up(least_cells, snapshot_cells(cells)));
  limit(x_axis, 2048);
  halve(y_axis, 128);
  halve(depth_axis, 1);
  halve(y_axis, 32);
  return shape;
}

void check_blocks(const bw::Coords& cells, const bw::Coords& blocks) {
  constexpr std::array names{"time", "depth", "y", "x"};
  bw::Coords largest = cells;
  for (int axis = 0; axis < bw::max_axes; ++axis) {
    if (blocks[axis] > cells[axis]) {
      throw bw::BadInput(fmt::format("--blocks asks for {} blocks along {}, but at most {} fit",
                                     blocks[axis], names[axis], cells[axis]));
    }
    largest[axis] = divide_up(cells[axis], blocks[axis]);
  }
  if (snapshot_cells(largest) > most_block_cells) {
    throw bw::BadInput(fmt::format("a block may hold {} cells of a snapshot; give more --blocks",
                                   most_block_cells));
  }
}

}  // namespace

bw::Grid cut_grid(const Source& source, const Criteria& criteria,
                  const std::optional<bw::Coords>& blocks) {
  const bw::Coords cells = source.axes().shape();
  bw::Grid grid{.cells = cells,
                .blocks = blocks.value_or(cells),
                .periodic = {false, false, false, source.axes().periodic()}};
  if (!blocks) {
    const bw::Coords shape = default_block(cells, source.grain());
    grid.cuts.resize(bw::max_axes);
    for (int axis = 0; axis < bw::max_axes; ++axis) {
      grid.blocks[axis] = divide_up(cells[axis], shape[axis]);
      for (std::int64_t i = 1; i < grid.blocks[axis]; ++i)
        grid.cuts[axis].push_back(i * shape[axis]);
    }
  }
  check_blocks(cells, grid.blocks);
  const std::int64_t ghost_width = Stages::choose(cells, grid.blocks, criteria.smooth).ghost_width;
  grid.ghost = {0, 0, ghost_width, ghost_width};
  return grid;
}

bw::BlockId first_block_of(const bw::Decomposition& decomposition, std::int64_t snapshot) {
  return decomposition.owner({snapshot, 0, 0, 0});
}

bw::BlockId collector_of(const bw::Decomposition& decomposition, std::int64_t snapshot) {
  const bw::Coords& blocks = decomposition.grid().blocks;
  const std::int64_t holders = snapshot_cells(blocks);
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
