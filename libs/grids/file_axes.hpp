#pragma once

// The 1-D coordinates of the input. Each call throws BadInput for what census.md refuses.

#include <blockwork/grids/model_grid.hpp>

#include "grids/file_variable.hpp"

namespace bw::grids {

// Sets `x`, `y` and `spherical`.
void set_rectilinear_axes(const CoordinatePair& pair, ModelAxes& axes);

// The field's levels: 0, 1, 2... if they have no coordinate.
Coordinate1D read_depth(const FileVariable& field);

// Sets `time`, `calendar` and `dates`, if every snapshot has them.
void set_times(const Series& series, ModelAxes& axes);

}  // namespace bw::grids
