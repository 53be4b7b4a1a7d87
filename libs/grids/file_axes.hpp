#pragma once

// The 1-D coordinates of the input. Each call throws BadInput for what census.md refuses.

#include <blockwork/grids/model_grid.hpp>

#include "grids/file_variable.hpp"

namespace bw::grids {

// Sets `x`, `y`, `spherical`, `x_is_closed` and `least_longitude`.
void set_rectilinear_axes(const CoordinatePair& pair, ModelAxes& axes);

// The field's levels. If its file gives them no more than an index, one of the `others` may have
// their depths. Without any coordinate they are 0, 1, 2...
Coordinate1D read_depth(const FileVariable& field, std::span<const DataFile> others);

// Sets `time`, `calendar` and `dates`, if every snapshot has them.
void set_times(const Series& series, ModelAxes& axes);

// Which of a field's several levels is nearest to the surface. None if their coordinate does not
// tell.
std::optional<std::int64_t> surface_level(const FileVariable& field,
                                          std::span<const DataFile> others);

}  // namespace bw::grids
