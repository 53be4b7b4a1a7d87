#pragma once

#include <blockwork/algorithms/field.hpp>

#include "census/analysis/cores.hpp"

namespace census {

// Adds the sums of the runs of the level that add_cores has just added. `fields` has the values of
// each measured variable, in the block's cells of that level and snapshot.
void measure_cores(Cores& cores, std::span<const bw::Values> fields, const bw::Box& bounds,
                   const Geometry& geometry);

}  // namespace census
