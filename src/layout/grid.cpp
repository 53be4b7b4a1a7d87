#include <fmt/format.h>

#include <algorithm>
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
  if (grid.cuts.empty()) grid.cuts.resize(axes);
  check_axes("cuts", grid.cuts.size(), axes);
  if (grid.blocks.size() == 0) {
    grid.blocks = filled(axes, 1);
    for (int axis = 0; axis < axes; ++axis) grid.blocks[axis] += std::ssize(grid.cuts[axis]);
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

std::vector<std::int64_t> even_cuts(std::int64_t cells, std::int64_t blocks) {
  std::vector<std::int64_t> cuts;
  for (std::int64_t block = 1; block < blocks; ++block) {
    cuts.push_back(block * (cells / blocks) + block * (cells % blocks) / blocks);
  }
  return cuts;
}

void cut_axis(Grid& grid, int axis) {
  const std::int64_t cells = grid.cells[axis];
  const std::int64_t blocks = grid.blocks[axis];
  if (blocks > cells) {
    throw BadInput(
        fmt::format("axis {} has {} cells, which cannot be cut into {} blocks: use at most {}",
                    axis, cells, blocks, cells));
  }
  if (grid.ghost[axis] < 0 || grid.ghost[axis] > INT32_MAX) {
    throw BadInput(fmt::format("the ghost layer along axis {} is {} cells wide: use 0 to {}", axis,
                               grid.ghost[axis], INT32_MAX));
  }
  std::vector<std::int64_t>& cuts = grid.cuts[axis];
  if (cuts.empty()) cuts = even_cuts(cells, blocks);
  if (std::ssize(cuts) != blocks - 1) {
    throw BadInput(fmt::format("axis {} has {} blocks and {} cuts: give {} cuts", axis, blocks,
                               cuts.size(), blocks - 1));
  }
  const bool rising = std::ranges::adjacent_find(cuts, std::greater_equal()) == cuts.end();
  if (!cuts.empty() && (!rising || cuts.front() < 1 || cuts.back() >= cells)) {
    throw BadInput(
        fmt::format("the cuts of axis {} leave a block empty: give rising cells from 1 to {}", axis,
                    cells - 1));
  }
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

Decomposition::Decomposition(Grid grid) : grid_(std::move(grid)) {
  fill_defaults(grid_);
  for (int axis = 0; axis < axes(); ++axis) cut_axis(grid_, axis);
  block_count_ = static_cast<std::uint32_t>(grid_.blocks.product());
}

Coords Decomposition::position(BlockId block) const {
  if (block.value >= block_count_) {
    throw std::out_of_range(fmt::format("there is no block {}", block.value));
  }
  Coords position = grid_.blocks;
  std::uint32_t rest = block.value;
  for (int axis = axes() - 1; axis >= 0; --axis) {
    const auto blocks = static_cast<std::uint32_t>(grid_.blocks[axis]);
    position[axis] = rest % blocks;
    rest /= blocks;
  }
  return position;
}

BlockId Decomposition::block_at(const Coords& position) const {
  std::int64_t id = 0;
  for (int axis = 0; axis < axes(); ++axis) {
    const std::int64_t blocks = grid_.blocks[axis];
    const std::int64_t at = grid_.periodic[axis] ? wrap(position[axis], blocks) : position[axis];
    if (position.size() != axes() || at < 0 || at >= blocks) {
      throw std::out_of_range(fmt::format("there is no block at {}", fmt::join(position, ",")));
    }
    id = id * blocks + at;
  }
  return BlockId(id);
}

BlockId Decomposition::owner(const Coords& cell) const {
  Coords position = grid_.blocks;
  for (int axis = 0; axis < axes(); ++axis) {
    const Axis along(grid_, axis);
    if (cell.size() != axes() || !along.has(cell[axis])) {
      throw std::out_of_range(fmt::format("cell {} is outside the grid", fmt::join(cell, ",")));
    }
    position[axis] = along.owner(cell[axis]);
  }
  return block_at(position);
}

Box Decomposition::bounds(BlockId block) const {
  const Coords at = position(block);
  Box box{at, at};
  for (int axis = 0; axis < axes(); ++axis) {
    const Axis along(grid_, axis);
    box.lower[axis] = along.lower(at[axis]);
    box.upper[axis] = along.upper(at[axis]);
  }
  return box;
}

Box Decomposition::ghost_bounds(BlockId block) const {
  Box box = bounds(block);
  for (int axis = 0; axis < axes(); ++axis) {
    box.lower[axis] -= grid_.ghost[axis];
    box.upper[axis] += grid_.ghost[axis];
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
