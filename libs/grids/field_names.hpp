#pragma once

// Which of a dataset's variables are the velocities.

#include <blockwork/grids/model_grid.hpp>

#include "grids/file_variable.hpp"

namespace bw::grids {

using Names = std::array<std::string, 2>;

// Those of u and v, or twice that of the height. Throws BadInput if there are several candidates.
Names field_names(const Dataset& dataset, const ModelOptions& options);
// The same without options, from the standard name of each variable, or "".
Names velocity_names(const std::map<std::string, std::string>& standard_names);

// The axis along which a velocity points, by its standard name or else its usual name: x, y,
// vertical, or unknown.
AxisRole axis_of_component(const FileVariable& velocity);

}  // namespace bw::grids
