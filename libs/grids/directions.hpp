#pragma once

// Where u and v point, if --components does not say.

#include "grids/field_axes.hpp"

namespace bw::grids {

// `maps` are the cells' points, if those are 2-D. Throws BadInput, and names --components, if the
// files leave it open.
Orientation find_orientation(const Fields& fields, const CoordinatePair& cells,
                             const std::optional<Coordinates2D>& maps, const ModelAxes& axes,
                             const Dataset& dataset);

// The same for points that have `tile_rows`.
Orientation find_orientation_on_tiles(const Fields& fields, const Coordinates2D& points);

// As --components spells it.
const char* name_of(Orientation components);

}  // namespace bw::grids
