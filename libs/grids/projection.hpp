#pragma once

// Where the east lies on a map projection that a field names in its `grid_mapping`, as CF has it.

#include <numbers>

#include "grids/file_variable.hpp"

namespace bw::grids {

// How far x may be from the east, in radians. This much changes W by about a hundredth.
inline constexpr double max_angle_to_east = 5 * std::numbers::pi / 180;

// For an eastward u whose cells have no true longitudes, so that it would be taken to point along
// x. Throws BadInput if its projection says otherwise, or is missing or not known.
void check_projection(const FileVariable& u, const CoordinatePair& cells, const Dataset& dataset);

}  // namespace bw::grids
