#pragma once

#include <blockwork/grid.hpp>

#include "census/input/source.hpp"

namespace census {

// What each block will cost, for bw::PlacementHints: land is much cheaper than sea. It is guessed
// from a few rows of the first snapshot. Empty if the job is too small for that to pay.
std::vector<float> weigh_blocks(Source& source, const bw::Decomposition& decomposition,
                                bool zero_is_land);

}  // namespace census
