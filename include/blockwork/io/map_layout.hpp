#pragma once

// Which cells of a field are neighbors, by its 2-D longitudes and latitudes: its maps. This is for
// those what io/adjacency.hpp is for 1-D coordinates. Link with Blockwork::io.

#include <blockwork/grids/curvilinear.hpp>
#include <blockwork/io/adjacency.hpp>

namespace bw {

// Along the rows (axis 0) or the columns (axis 1), the positions at which a cell is no neighbor of
// the one before it. docs/spec/grids.md has the rule.
std::vector<std::int64_t> holes_along(const Coordinates2D& points, int axis);

struct MapLayout {
  std::array<std::vector<std::int64_t>, 2> holes{};  // none is listed beyond the fold
  bool is_closed = false;                            // whether the rows go around the globe
  // The columns that are cells. Any others only repeat those.
  std::int64_t first_column = 0;
  std::int64_t columns = 0;
  std::optional<Fold> fold{};
  bool has_fold_as_edge = false;  // as in CurvilinearGrid

  void add_holes(Breaks& breaks, int axes) const;  // to the last two of so many axes
};

// A point whose latitude passes 90 degrees counts as missing.
MapLayout layout_of(Coordinates2D points);

// The longitudes and latitudes among `others` that lie on two axes of the field, in pairs. If its
// `coordinates` attribute names any such pair, the rest are left out.
std::vector<std::array<const VariableInfo*, 2>> maps_of(const VariableInfo& field,
                                                        std::span<const VariableInfo> others);
// The same from a variable's first file, as 2-D views of its own cells.
std::vector<std::array<Variable, 2>> maps_of(const Variable& variable);

// Whether a field's attributes show that it keeps its sign across a fold. A component along the
// grid's x or y does not, since the grid makes a half turn there.
bool is_stated_scalar(const VariableInfo& field);

// That of the maps on a variable's last two axes, if it has any. It has a fold only if the grid's
// last axis is periodic. Throws BadInput if that axis then repeats columns, or if it is not
// periodic and has the halves of a box at its two ends. Unless `fold_is_edge`, it also throws for
// a fold that cannot be followed.
MapLayout checked_map_layout(const Variable& variable, const Grid& grid, bool fold_is_edge);
// Its fold, if a halo or ghosts of this depth reach across that. It also throws if they would reach
// across a hole.
std::optional<Fold> fold_within_depth(const Variable& variable, const Grid& grid,
                                      const Coords& depth, bool fold_is_edge);

}  // namespace bw
