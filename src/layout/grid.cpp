#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <blockwork/detail/tile_map.hpp>
#include <blockwork/errors.hpp>
#include <blockwork/grid.hpp>
#include <numeric>

#include "layout/axis.hpp"

namespace bw {
namespace {

constexpr std::int64_t max_blocks = std::int64_t{1} << 24;
// Leaves room to add ghost layers and multiply by a cell's size without overflow.
constexpr std::int64_t max_cells = std::int64_t{1} << 56;

Coords filled(int axes, std::int64_t value) {
  std::array<std::int64_t, max_axes> values{};
  values.fill(value);
  return Coords(std::span(values).first(axes));
}

void check_axes(const char* field, std::size_t given, int axes) {
  if (given == static_cast<std::size_t>(axes)) return;
  throw BadInput(fmt::format("the grid has {} axes but `{}` has {} entries: give one for each axis",
                             axes, field, given));
}

void check_counts(const char* noun, const Coords& counts, std::int64_t most) {
  std::int64_t product = 1;
  for (const std::int64_t count : counts) {
    if (count < 1) {
      throw BadInput(fmt::format("a grid of {} {} is empty: give at least 1 along each axis",
                                 fmt::join(counts, ","), noun));
    }
    if (count > most / product) {
      throw BadInput(fmt::format("a grid of {} {} is too large: use at most {} in all",
                                 fmt::join(counts, ","), noun, most));
    }
    product *= count;
  }
}

void fill_defaults(Grid& grid) {
  const int axes = grid.cells.size() > 0 ? grid.cells.size() : grid.blocks.size();
  if (axes == 0) throw BadInput("the grid has no axes: give its cells, its blocks or both");
  if (grid.boundaries.empty()) grid.boundaries.resize(axes);
  check_axes("boundaries", grid.boundaries.size(), axes);
  if (grid.tiles && axes < 2)
    throw BadInput("a grid of tiles needs two axes, for rows and columns");
  if (grid.blocks.size() == 0) {
    grid.blocks = filled(axes, 1);
    for (int axis = 0; axis < axes; ++axis) grid.blocks[axis] += std::ssize(grid.boundaries[axis]);
    if (grid.tiles && grid.boundaries[axes - 2].empty()) grid.blocks[axes - 2] = grid.tiles->count;
  }
  check_axes("blocks", grid.blocks.size(), axes);
  check_counts("blocks", grid.blocks, max_blocks);
  if (grid.cells.size() == 0) grid.cells = grid.blocks;
  check_counts("cells", grid.cells, max_cells);
  if (grid.ghost.size() <= 1) grid.ghost = filled(axes, grid.ghost[0]);
  check_axes("ghost", grid.ghost.size(), axes);
  if (grid.periodic.empty()) grid.periodic.resize(axes);
  check_axes("periodic", grid.periodic.size(), axes);
}

std::vector<std::int64_t> even_boundaries(std::int64_t cells, std::int64_t blocks) {
  std::vector<std::int64_t> boundaries;
  for (std::int64_t block = 1; block < blocks; ++block) {
    boundaries.push_back(block * (cells / blocks) + block * (cells % blocks) / blocks);
  }
  return boundaries;
}

void divide_axis(Grid& grid, int axis) {
  const std::int64_t cells = grid.cells[axis];
  const std::int64_t blocks = grid.blocks[axis];
  if (blocks > cells) {
    throw BadInput(
        fmt::format("axis {} has {} cells, which cannot be divided into {} blocks: use at most {}",
                    axis, cells, blocks, cells));
  }
  if (grid.ghost[axis] < 0 || grid.ghost[axis] > INT32_MAX) {
    throw BadInput(fmt::format("the ghost layer along axis {} is {} cells wide: use 0 to {}", axis,
                               grid.ghost[axis], INT32_MAX));
  }
  std::vector<std::int64_t>& boundaries = grid.boundaries[axis];
  if (boundaries.empty()) boundaries = even_boundaries(cells, blocks);
  if (std::ssize(boundaries) != blocks - 1) {
    throw BadInput(fmt::format("axis {} has {} blocks and {} boundaries: give {} boundaries", axis,
                               blocks, boundaries.size(), blocks - 1));
  }
  const bool rising =
      std::ranges::adjacent_find(boundaries, std::greater_equal()) == boundaries.end();
  if (!boundaries.empty() && (!rising || boundaries.front() < 1 || boundaries.back() >= cells)) {
    throw BadInput(
        fmt::format("the boundaries of axis {} leave a block empty: give rising cells from 1 to {}",
                    axis, cells - 1));
  }
}

void check_windows(const Grid& grid) {
  const auto [axis, blocks, max_block_cells] = *grid.windows;
  if (axis < 0 || axis >= grid.cells.size()) {
    throw BadInput(fmt::format("windows cannot go along axis {}: the grid has axes 0 to {}", axis,
                               grid.cells.size() - 1));
  }
  if (grid.periodic[axis]) {
    throw BadInput(fmt::format("windows cannot go along axis {}, which is periodic", axis));
  }
  if (blocks < 1 || max_block_cells.value_or(1) < 1) {
    throw BadInput("a window is empty: give it at least one block of at least one cell");
  }
  if (max_block_cells && grid.cells[axis] / *max_block_cells > max_blocks) {
    throw BadInput(fmt::format("there would be over {} windows: make them longer", max_blocks));
  }
}

void check_tiles(const Grid& grid) {
  const int y = grid.cells.size() - 2;
  if (grid.periodic[y] || grid.periodic[y + 1] || (grid.windows && grid.windows->axis >= y)) {
    throw BadInput(
        "the rows and columns of tiles can neither be periodic nor have windows: join the sides "
        "that meet, and take windows along another axis");
  }
  const detail::TileMap map(grid);
  for (std::int64_t row = map.rows(); row < grid.cells[y]; row += map.rows()) {
    if (std::ranges::binary_search(grid.boundaries[y], row)) continue;
    throw BadInput(fmt::format(
        "a block would lie in two tiles: give a multiple of {} blocks along axis {}, or boundaries "
        "at each multiple of {}",
        map.tiles().count, y, map.rows()));
  }
}

// Adds the boundaries that Windows::max_block_cells asks for.
Grid divide_long_blocks(Grid grid) {
  const int axis = grid.windows->axis;
  const std::int64_t longest = *grid.windows->max_block_cells;
  const Axis along(grid, axis);
  std::vector<std::int64_t> boundaries;
  for (std::int64_t block = 0; block < grid.blocks[axis]; ++block) {
    const std::int64_t lower = along.lower(block);
    const std::int64_t upper = along.upper(block);
    if (block > 0) boundaries.push_back(lower);
    if (upper - lower <= longest) continue;
    for (std::int64_t boundary = (lower / longest + 1) * longest; boundary < upper;
         boundary += longest) {
      boundaries.push_back(boundary);
    }
  }
  grid.blocks[axis] = std::ssize(boundaries) + 1;
  grid.boundaries[axis] = std::move(boundaries);
  return grid;
}

// Compares along the axis that differs in the highest bit, so no key has to fit in a word.
bool morton_less(const Coords& a, const Coords& b) {
  int deciding = 0;
  std::int64_t highest = 0;
  for (int axis = 0; axis < a.size(); ++axis) {
    const std::int64_t differing = a[axis] ^ b[axis];
    if (highest < differing && highest < (highest ^ differing)) {
      deciding = axis;
      highest = differing;
    }
  }
  return a[deciding] < b[deciding];
}

}  // namespace

Coords::Coords(std::span<const std::int64_t> values) : size_(static_cast<int>(values.size())) {
  if (values.size() > max_axes) {
    throw BadInput(fmt::format("{} has {} axes: use at most {}", fmt::join(values, ","),
                               values.size(), max_axes));
  }
  std::ranges::copy(values, values_.begin());
}

std::int64_t Coords::product() const {
  return std::accumulate(begin(), end(), std::int64_t{1}, std::multiplies());
}

Coords Box::shape() const {
  Coords shape = upper;
  for (int axis = 0; axis < shape.size(); ++axis) {
    shape[axis] = std::max<std::int64_t>(upper[axis] - lower[axis], 0);
  }
  return shape;
}

std::int64_t Box::cells() const { return upper.size() == 0 ? 0 : shape().product(); }

bool Box::contains(const Coords& cell) const {
  for (int axis = 0; axis < upper.size(); ++axis) {
    if (cell[axis] < lower[axis] || cell[axis] >= upper[axis]) return false;
  }
  return cell.size() == upper.size();
}

Box Box::intersect(const Box& other) const {
  Box both = *this;
  for (int axis = 0; axis < upper.size(); ++axis) {
    both.lower[axis] = std::max(lower[axis], other.lower[axis]);
    both.upper[axis] = std::max(both.lower[axis], std::min(upper[axis], other.upper[axis]));
  }
  return both;
}

Decomposition::Decomposition(Grid grid) {
  fill_defaults(grid);
  for (int axis = 0; axis < grid.cells.size(); ++axis) divide_axis(grid, axis);
  if (grid.windows) check_windows(grid);
  if (grid.tiles) check_tiles(grid);
  declared_ = divided_ = std::make_shared<const Grid>(std::move(grid));
  const std::optional<Windows>& windows = declared_->windows;
  if (windows && windows->max_block_cells) {
    divided_ = std::make_shared<const Grid>(divide_long_blocks(*declared_));
  }
  blocks_ = divided_->blocks;
  if (windows) blocks_[windows->axis] = std::min(blocks_[windows->axis], windows->blocks);
  check_counts("blocks", blocks_, max_blocks);
  block_count_ = static_cast<std::uint32_t>(blocks_.product());
}

std::int64_t Decomposition::window_count() const {
  if (!declared_->windows) return 1;
  const int axis = declared_->windows->axis;
  return (divided_->blocks[axis] - 1) / blocks_[axis] + 1;
}

std::int64_t Decomposition::window_of(const Coords& cell) const {
  const int axis = declared_->windows ? declared_->windows->axis : 0;
  return position_in_grid(cell)[axis] / blocks_[axis];
}

Decomposition Decomposition::in_window(std::int64_t window) const {
  if (window < 0 || window >= window_count()) {
    throw std::out_of_range(fmt::format("there is no window {}", window));
  }
  Decomposition other = *this;
  other.window_ = window;
  return other;
}

Box Decomposition::window_bounds() const {
  return {bounds(BlockId(0)).lower, bounds(BlockId(block_count_ - 1)).upper};
}

Coords Decomposition::position(BlockId block) const {
  if (block.value >= block_count_) {
    throw std::out_of_range(fmt::format("there is no block {}", block.value));
  }
  Coords position = blocks_;
  std::uint32_t rest = block.value;
  for (int axis = axes() - 1; axis >= 0; --axis) {
    const auto blocks = static_cast<std::uint32_t>(blocks_[axis]);
    position[axis] = rest % blocks;
    rest /= blocks;
  }
  return position;
}

BlockId Decomposition::block_at(const Coords& position) const {
  std::int64_t id = 0;
  for (int axis = 0; axis < axes(); ++axis) {
    const std::int64_t blocks = blocks_[axis];
    const std::int64_t at = grid().periodic[axis] ? wrap(position[axis], blocks) : position[axis];
    if (position.size() != axes() || at < 0 || at >= blocks) {
      throw std::out_of_range(fmt::format("there is no block at {}", fmt::join(position, ",")));
    }
    id = id * blocks + at;
  }
  return BlockId(id);
}

// Among the blocks of all windows.
Coords Decomposition::position_in_grid(const Coords& cell) const {
  Coords position = blocks_;
  for (int axis = 0; axis < axes(); ++axis) {
    const Axis along(*divided_, axis);
    if (cell.size() != axes() || !along.has(cell[axis])) {
      throw std::out_of_range(fmt::format("cell {} is outside the grid", fmt::join(cell, ",")));
    }
    position[axis] = along.owner(cell[axis]);
  }
  return position;
}

BlockId Decomposition::owner(const Coords& cell) const {
  Coords position = position_in_grid(cell);
  if (const auto& windows = declared_->windows) position[windows->axis] %= blocks_[windows->axis];
  return block_at(position);
}

Box Decomposition::bounds(BlockId block) const {
  Coords at = position(block);
  if (const auto& windows = declared_->windows) {
    at[windows->axis] += window() * blocks_[windows->axis];
  }
  Box box{divided_->cells, divided_->cells};
  for (int axis = 0; axis < axes(); ++axis) {
    if (at[axis] >= divided_->blocks[axis]) continue;  // past the end of the grid
    const Axis along(*divided_, axis);
    box.lower[axis] = along.lower(at[axis]);
    box.upper[axis] = along.upper(at[axis]);
  }
  return box;
}

Box Decomposition::ghost_bounds(BlockId block) const {
  Box box = bounds(block);
  for (int axis = 0; axis < axes(); ++axis) {
    box.lower[axis] -= grid().ghost[axis];
    box.upper[axis] += grid().ghost[axis];
  }
  return box;
}

std::vector<BlockId> morton_order(const Decomposition& decomposition, std::vector<BlockId> blocks) {
  std::vector<std::pair<Coords, BlockId>> placed;
  for (const BlockId block : blocks) placed.emplace_back(decomposition.position(block), block);
  std::ranges::sort(placed, morton_less, &std::pair<Coords, BlockId>::first);
  for (std::size_t i = 0; i < blocks.size(); ++i) blocks[i] = placed[i].second;
  return blocks;
}

std::vector<BlockId> morton_order(const Decomposition& decomposition) {
  std::vector<BlockId> all;
  for (BlockId block; block.value < decomposition.block_count(); ++block.value)
    all.push_back(block);
  return morton_order(decomposition, std::move(all));
}

}  // namespace bw
