#pragma once

// The 2-D coordinates of the input.

#include <blockwork/grids/model_grid.hpp>

#include "grids/file_variable.hpp"

namespace bw::grids {

// Sets `curvilinear`, `x`, `y` and `spherical`. `points` are those of the pair, and with a stagger
// they lie on u's faces. Throws BadInput for what grids.md refuses.
void set_curvilinear_axes(const CoordinatePair& pair, Stagger stagger, Coordinates2D& points,
                          std::int64_t columns, ModelAxes& axes);

// Whether each column goes around the globe, as in a global grid that is stored as (x, y).
bool closes_along_columns(const Coordinates2D& points);

}  // namespace bw::grids
