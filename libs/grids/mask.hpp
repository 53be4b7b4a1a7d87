#pragma once

#include "grids/field_axes.hpp"

namespace bw::grids {

// The variable that --mask names, on (1, depth or 1, y, x), once the model has its fields and axes.
// Throws BadInput if it is not on the cells, changes from file to file, or leaves no sea.
Variable find_mask(const Dataset& dataset, const Fields& fields, const CoordinatePair& cells,
                   const ModelOptions& options, const ModelGrid& model);

}  // namespace bw::grids
