#pragma once

// Looks for the traces of what a model's files said, and a Dataset of xarray has forgotten. They
// show that something was lost, but not for certain what, so each is refused with BadInput. A check
// that reads cells may be added to ModelGrid::cell_checks instead, if the options say so.

#include <blockwork/grids/model_grid.hpp>

#include "grids/file_variable.hpp"

namespace bw::grids {

// For u and v that seem to lie on the same points. Merging a C-grid's files makes them seem so.
void check_stagger_not_lost(const FileVariable& u, const FileVariable& v,
                            const CoordinatePair& cells, const ModelOptions& options,
                            ModelGrid& model);

// Whether xarray has written it, or bw.census has it from a Dataset that changed it.
bool may_have_lost_land(const FileVariable& field);

// xarray does not mask the land of packed ROMS output, and arithmetic then makes it a value.
void check_land_not_lost(const FileVariable& u, const FileVariable& v, const CoordinatePair& cells,
                         const ModelOptions& options, ModelGrid& model);

}  // namespace bw::grids
