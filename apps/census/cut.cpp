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
  limit(time_axis, divide_up(least_cells, per_snapshot(cells)));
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
  if (per_snapshot(largest) > most_block_cells) {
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

}  // namespace census
