#pragma once

// The 1-D coordinates of the input. Each call throws BadInput for what census.md refuses.

#include <blockwork/grids/model_grid.hpp>
#include <span>

#include "grids/file_variable.hpp"

namespace bw::grids {

// Sets `x`, `y` and `spherical`.
void set_rectilinear_axes(const CoordinatePair& pair, ModelAxes& axes);

// The field's levels: 0, 1, 2... if they have no coordinate.
Coordinate1D read_depth(const FileVariable& field);

// Sets `time`, `calendar` and `dates` from the files of one field, once `snapshots` is set.
void set_times(std::span<const FileVariable> parts, ModelAxes& axes);

// Checks that a later file of a field has the same x, y and depth as the first.
void check_same_axes(const FileVariable& first, const FileVariable& later);

}  // namespace bw::grids
