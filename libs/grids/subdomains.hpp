#pragma once

// NEMO can write a file for each processor, which holds only that processor's part of the grid.

#include <blockwork/io/dataset.hpp>

namespace bw::grids {

// For a dataset whose grid has been refused. Throws BadInput, with the remedy, if it has such a
// file beside one of another processor or of the whole grid.
void refuse_if_of_several_subdomains(const Dataset& dataset);

}  // namespace bw::grids
