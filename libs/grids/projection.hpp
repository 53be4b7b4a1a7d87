#pragma once

// What a field's `grid_mapping` says, as CF has it: where the east lies on a map projection, and
// where a rotated pole is.

#include <numbers>

#include "grids/file_variable.hpp"

namespace bw::grids {

// How far x may be from the east, in radians. This much changes W by about a hundredth.
inline constexpr double max_angle_to_east = 5 * std::numbers::pi / 180;

// Whether a field's coordinates are angles about a pole that was moved.
bool has_rotated_pole(const FileVariable& field, const CoordinatePair& cells,
                      const Dataset& dataset);

// Whether a field's axes of length are said to be those of a map projection.
bool is_projected(const FileVariable& field, const CoordinatePair& axes);

// Coordinates2D::rotation for such cells, by the grid mapping of each file's part of a field.
// Throws BadInput if that is missing, or if the files differ in it.
std::array<Position, 3> find_rotation(std::span<const FileVariable> parts,
                                      const CoordinatePair& cells, const Dataset& dataset);

// For an eastward u whose cells have no true longitudes, so that it would be taken to point along
// x. Throws BadInput if its projection says otherwise, or is missing or not known.
void check_projection(const FileVariable& u, const CoordinatePair& cells, const Dataset& dataset);

}  // namespace bw::grids
