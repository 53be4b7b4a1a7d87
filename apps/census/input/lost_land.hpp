#pragma once

// Looks in every cell for land that xarray has written as a number. Before the job, each machine
// can look only at the first plane: see libs/grids/lost_in_xarray.hpp.

#include "census/input/source.hpp"

namespace census {

// Throws BadInput if a cell of the sea in this box would take in a fill value. Whether a value is
// packed land shows only in the whole input, so this adds to `extremes` for the call below.
void look_for_lost_land(const ModelGrid& model, const bw::Box& cells, Extremes& extremes);

// Throws BadInput if the extremes of all blocks show packed land.
void check_no_packed_land(const ModelGrid& model, const Extremes& extremes);

}  // namespace census
