#pragma once

// Makes a ModelGrid what it would be if its files had been cut to a Selection.

#include <blockwork/grids/model_grid.hpp>

#include "grids/file_variable.hpp"

namespace bw::grids {

// Call it before any cells are read.
void cut_time(const Selection& selection, const ModelOptions& options, ModelGrid& model);

// What the geometry of a curvilinear grid was made from: see set_curvilinear_axes.
struct GridPoints {
  const CoordinatePair& pair;
  Stagger stagger;
  const std::optional<Coordinates2D>& maps;
};

// Cuts depth, y and x. The variables must still have the columns that repeat others. Returns
// whether it has cut x, which leaves none of those.
bool cut_space(const Selection& selection, const GridPoints& points, ModelGrid& model);

}  // namespace bw::grids
