#pragma once

// Finds the variables of ModelOptions::measure.

#include <blockwork/io/series.hpp>

#include "grids/field_axes.hpp"

namespace bw::grids {

// The value of ModelGrid::measured, before any repeated columns are dropped. `velocity` is u's
// series. Throws BadInput for a variable that is not on the cells, the levels and the dates.
std::vector<ModelField> find_measured(const Dataset& dataset, std::span<const FileVariable> us,
                                      const FileVariable& v, const CoordinatePair& cells,
                                      const Series& velocity, const ModelOptions& options,
                                      Stagger stagger);

}  // namespace bw::grids
