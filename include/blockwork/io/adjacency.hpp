#pragma once

// Which cells of a variable are neighbors, by the coordinates in its files. The library's C++ calls
// ask here when they are given a Variable. Link with Blockwork::io.

#include <blockwork/io/description.hpp>

namespace bw {

// For each axis, the positions at which a cell is no neighbor of the one before it.
using Breaks = std::array<std::vector<std::int64_t>, max_axes>;

// Of the view's own cells along an axis. Nothing unless that is x or y, and has a 1-D coordinate.
std::optional<AxisLayout> layout_along(const Variable& variable, int axis);

// Adds the variable's holes, for an algorithm that connects cells along all the axes `but` one.
// Throws BadInput if an axis counts tiles or members, if a periodic one repeats cells, or if one
// that is not periodic has the halves of a box at its two ends.
void add_holes(Breaks& breaks, const Variable& variable, const Grid& grid,
               std::optional<int> but = {});

// Throws BadInput if a halo or ghosts of this depth would reach across a hole, or if a periodic
// axis repeats cells.
void check_halo_fits(const Variable& variable, const Grid& grid, const Coords& depth);

}  // namespace bw
