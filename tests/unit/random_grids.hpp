#pragma once

#include <algorithm>
#include <blockwork/grid.hpp>
#include <numeric>
#include <random>

namespace bw::test {

inline int pick(std::mt19937& random, int least, int most) {
  return std::uniform_int_distribution(least, most)(random);
}

// Small, with uneven blocks, thin blocks, and ghost layers that may go round the grid a few times.
inline Grid random_grid(std::mt19937& random) {
  const int axes = pick(random, 1, max_axes);
  const Coords zeros(std::vector<std::int64_t>(axes, 0));
  Grid grid{.cells = zeros, .blocks = zeros, .ghost = zeros};
  for (int axis = 0; axis < axes; ++axis) {
    const int cells = pick(random, 1, 16 / axes);
    grid.cells[axis] = cells;
    grid.blocks[axis] = pick(random, 1, std::min(cells, 7 - axes));
    grid.ghost[axis] = pick(random, 0, pick(random, 0, 2) == 0 ? 20 / axes : 2);
    grid.periodic.push_back(pick(random, 0, 1) == 1);
    std::vector<std::int64_t> inner(cells - 1);
    std::iota(inner.begin(), inner.end(), 1);
    std::ranges::sample(inner, std::back_inserter(grid.boundaries.emplace_back()),
                        pick(random, 0, 1) * (grid.blocks[axis] - 1), random);
  }
  return grid;
}

// In C order, and by other means than the code under test.
inline std::vector<Coords> cells_of(const Box& box) {
  std::vector<Coords> cells(box.cells(), box.lower);
  for (std::int64_t index = 0; index < std::ssize(cells); ++index) {
    std::int64_t rest = index;
    for (int axis = box.lower.size() - 1; axis >= 0; --axis) {
      cells[index][axis] += rest % box.shape()[axis];
      rest /= box.shape()[axis];
    }
  }
  return cells;
}

inline int axes_outside(const Box& box, const Coords& cell) {
  int outside = 0;
  for (int axis = 0; axis < cell.size(); ++axis) {
    if (cell[axis] < box.lower[axis] || cell[axis] >= box.upper[axis]) ++outside;
  }
  return outside;
}

inline std::vector<BlockId> blocks_of(const Decomposition& decomposition) {
  std::vector<BlockId> blocks;
  while (blocks.size() < decomposition.block_count()) blocks.emplace_back(blocks.size());
  return blocks;
}

}  // namespace bw::test
