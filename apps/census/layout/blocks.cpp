#include "census/layout/blocks.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <blockwork/errors.hpp>

#include "census/kernel.hpp"

namespace census {
namespace {

// Runs count the cells of one snapshot of a block, with some padding, in 32 bits.
constexpr std::int64_t max_block_cells = INT32_MAX;

// A block has rows that are short enough for the processor's cache, and enough of them that its
// ghosts are a small share.
constexpr std::int64_t max_block_columns = 2048;
constexpr std::int64_t usual_block_rows = 300;
constexpr std::int64_t min_block_rows = 32;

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
  if (per_snapshot(largest) > max_block_cells) {
    throw bw::BadInput(fmt::format("a block may hold {} cells of a snapshot; give more --blocks",
                                   max_block_cells));
  }
}

// No block lies in two tiles, so each tile is divided as if it were the whole grid.
bw::Coords shape_of_a_tile(const Axes& axes) {
  bw::Coords shape = axes.shape();
  if (axes.tile_map() != nullptr) shape[y_axis] = axes.tile_map()->rows();
  return shape;
}

std::int64_t count_tiles(const Axes& axes) {
  return axes.shape()[y_axis] / shape_of_a_tile(axes)[y_axis];
}

class BlockChooser {
 public:
  BlockChooser(const Source& source, const bw::Resources& resources, const WindowLimits& window)
      : window_(window),
        machines_(resources.machines),
        workers_(machines_ * resources.workers),
        cells_(shape_of_a_tile(source.axes())),
        tiles_(count_tiles(source.axes())),
        chunk_(source.chunk_shape()),
        chunk_starts_(source.chunk_starts()) {}

  // Along each axis, the first cell of every block but the first.
  std::vector<std::vector<std::int64_t>> boundaries() const {
    const bw::Coords shape = choose_shape();
    std::vector<std::vector<std::int64_t>> all(bw::max_axes);
    all[time_axis] = time_boundaries(shape[time_axis]);
    for (const Axis axis : {depth_axis, y_axis, x_axis}) {
      for (std::int64_t cut = shape[axis]; cut < cells_[axis]; cut += shape[axis]) {
        all[axis].push_back(cut);
      }
    }
    return all;
  }

 private:
  // The workers of a machine share chunks at no cost, so a large chunk is divided along y and x,
  // and along time too if each machine can still have whole ones.
  bw::Coords choose_shape() const {
    bw::Coords shape = cells_;
    const auto limit = [&](Axis axis, std::int64_t most) {
      const std::int64_t even = divide_up(cells_[axis], divide_up(cells_[axis], most));
      const bool may_divide =
          axis == time_axis ? std::ssize(chunk_starts_) + 1 >= machines_ : axis >= y_axis;
      const bool divides_chunk = may_divide && chunk_[axis] > even;
      shape[axis] = std::min(divides_chunk ? even : round_up(even, chunk_[axis]), cells_[axis]);
    };
    const auto halve_while_few = [&](Axis axis, std::int64_t least, std::int64_t wanted) {
      for (std::int64_t most = shape[axis] / 2; most >= least; most /= 2) {
        const bool are_few = tiles_ * cells_.product() / shape.product() < wanted;
        if (shape.product() >= 2 * min_block_cells && are_few) limit(axis, most);
      }
    };
    limit(x_axis, max_block_columns);
    limit(y_axis, std::max(usual_block_rows, min_block_cells / shape[x_axis]));
    limit(depth_axis, std::max<std::int64_t>(max_block_cells / shape[y_axis] / shape[x_axis], 1));
    limit(time_axis, std::min(divide_up(min_block_cells, per_snapshot(shape)),
                              window_.given.value_or(INT64_MAX)));
    const std::int64_t columns =
        tiles_ * cells_[y_axis] * cells_[x_axis] / shape[y_axis] / shape[x_axis];
    halve_while_few(depth_axis, 1, machines_ * std::max<std::int64_t>(columns, 1));
    halve_while_few(y_axis, usual_block_rows / 4, blocks_per_worker * workers_);
    halve_while_few(depth_axis, 1, blocks_per_worker * workers_);
    halve_while_few(y_axis, min_block_rows, blocks_per_worker * workers_);
    while (shape.product() > window_.max_block_cells &&
           shape[y_axis] * shape[x_axis] >= min_block_cells / 2) {
      const Axis axis = shape[x_axis] > 2 * shape[y_axis] ? x_axis : y_axis;
      const std::int64_t before = shape[axis];
      limit(axis, divide_up(before, 2));
      if (shape[axis] >= before || shape[y_axis] < 2 * min_block_rows) break;
    }
    return shape;
  }

  // The chunks of each file start anew, so some are shorter. They still get as many blocks as the
  // others, since all windows have the same number, and none should end inside a chunk.
  std::vector<std::int64_t> time_boundaries(std::int64_t length) const {
    const std::int64_t parts = divide_up(chunk_[time_axis], length);
    const std::int64_t shortest = std::max(length - chunk_[time_axis] + 1, parts);
    std::vector<std::int64_t> cuts;
    for (std::int64_t begin = 0; begin < cells_[time_axis]; begin = cuts.back()) {
      const std::int64_t snapshots = chunk_start_from(begin + shortest) - begin;
      const std::int64_t count = std::min(parts, snapshots);
      for (std::int64_t i = 1; i <= count; ++i) cuts.push_back(begin + snapshots * i / count);
    }
    cuts.pop_back();
    return cuts;
  }

  // The first at or after `snapshot`, or else the end of the record.
  std::int64_t chunk_start_from(std::int64_t snapshot) const {
    if (chunk_[time_axis] == 1) return std::min(snapshot, cells_[time_axis]);
    const auto next = std::ranges::lower_bound(chunk_starts_, snapshot);
    return next == chunk_starts_.end() ? cells_[time_axis] : *next;
  }

  WindowLimits window_;
  std::int64_t machines_;
  std::int64_t workers_;
  bw::Coords cells_;  // of a tile
  std::int64_t tiles_;
  bw::Coords chunk_;
  std::vector<std::int64_t> chunk_starts_;
};

}  // namespace

bw::Grid grid_with_blocks(const Source& source, const bw::Coords& blocks) {
  check_blocks(shape_of_a_tile(source.axes()), blocks);
  bw::Grid grid{.cells = source.axes().shape(),
                .blocks = blocks,
                .periodic = {false, false, false, source.axes().periodic()},
                .tiles = source.axes().tiles()};
  grid.blocks[y_axis] *= count_tiles(source.axes());
  grid.boundaries.resize(bw::max_axes);
  return grid;
}

bw::Grid choose_blocks(const Source& source, const bw::Resources& resources,
                       const WindowLimits& window) {
  std::vector<std::vector<std::int64_t>> boundaries =
      BlockChooser(source, resources, window).boundaries();
  bw::Coords blocks = source.axes().shape();
  for (int axis = 0; axis < bw::max_axes; ++axis) blocks[axis] = std::ssize(boundaries[axis]) + 1;
  bw::Grid grid = grid_with_blocks(source, blocks);
  const std::int64_t tile_rows = shape_of_a_tile(source.axes())[y_axis];
  const std::vector<std::int64_t> in_first_tile = boundaries[y_axis];
  for (std::int64_t first = tile_rows; first < grid.cells[y_axis]; first += tile_rows) {
    boundaries[y_axis].push_back(first);
    for (const std::int64_t row : in_first_tile) boundaries[y_axis].push_back(first + row);
  }
  grid.boundaries = std::move(boundaries);
  return grid;
}

std::vector<std::int64_t> edges_along(const bw::Grid& grid, Axis axis,
                                      std::optional<std::int64_t> max_cells) {
  const bw::Decomposition line({.cells = grid.cells[axis],
                                .blocks = grid.blocks[axis],
                                .boundaries = {grid.boundaries[axis]},
                                .windows = {{.blocks = INT32_MAX, .max_block_cells = max_cells}}});
  std::vector<std::int64_t> edges{0};
  for (std::uint32_t block = 0; block < line.block_count(); ++block) {
    edges.push_back(line.bounds(bw::BlockId(block)).upper[0]);
  }
  return edges;
}

std::int64_t longest_between(std::span<const std::int64_t> edges) {
  std::int64_t longest = 0;
  for (std::size_t i = 1; i < edges.size(); ++i) {
    longest = std::max(longest, edges[i] - edges[i - 1]);
  }
  return longest;
}

}  // namespace census
