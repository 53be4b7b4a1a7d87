#pragma once

// The file of --labels: the id of each cell's eddy.

#include <blockwork/io/field.hpp>

#include "census/geometry.hpp"

namespace census {

// The variable `eddy` of grids.md, on the input's coordinates. Throws bw::BadInput.
bw::FieldOutput declare_labels(const std::string& path, const bw::Decomposition& decomposition,
                               const Axes& axes);

}  // namespace census
