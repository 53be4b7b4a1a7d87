#pragma once

#include <blockwork/grid.hpp>

namespace bw {

// Divides a box of blocks' positions into groups of `shape`, and gives the first block of each. The
// box may reach beyond the grid's upper edges.
inline std::vector<BlockId> corners_of_groups(const Decomposition& decomposition, const Box& box,
                                              const Coords& shape) {
  std::vector<BlockId> corners;
  Coords at = box.lower;
  for (int axis = 0; axis >= 0;) {
    corners.push_back(decomposition.block_at(at));
    for (axis = at.size() - 1; axis >= 0; --axis) {
      at[axis] += shape[axis];
      if (at[axis] < std::min(box.upper[axis], decomposition.blocks()[axis])) break;
      at[axis] = box.lower[axis];
    }
  }
  return corners;
}

}  // namespace bw
