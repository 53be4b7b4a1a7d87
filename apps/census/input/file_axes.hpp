#pragma once

// The 1-D coordinates of the input. Each call throws bw::BadInput for what census.md refuses.

#include "census/geometry.hpp"
#include "census/input/file_variable.hpp"

namespace census {

// Sets `x`, `y` and `spherical`.
void set_rectilinear_axes(const CoordinatePair& pair, Axes& axes);

// The field's levels: 0, 1, 2... if they have no coordinate.
Coordinate read_depth(const FileVariable& field);

// Sets `time`, `calendar` and `dates` from the files of one field, once `snapshots` is set.
void set_times(std::span<const FileVariable> parts, Axes& axes);

// Checks that a later file of a field has the same x, y and depth as the first.
void check_same_axes(const FileVariable& first, const FileVariable& later);

}  // namespace census
