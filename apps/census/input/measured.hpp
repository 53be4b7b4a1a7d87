#pragma once

// Reads the variables of --measure.

#include <blockwork/algorithms/field.hpp>

#include "census/input/source.hpp"

namespace census {

// The values of a box of one level and one snapshot of the grid, with NaN where they are missing.
bw::Values read_measured(Source& source, const MeasuredField& field, const bw::Box& slice,
                         bool zero_is_land);

// A hint that these cells of all the source's measured variables will be read soon.
void prefetch_measured(const Source& source, const bw::Box& box);

// For a made-up ocean, whose only variables are u and v. Throws bw::BadInput.
std::vector<MeasuredField> measured_velocities(const std::vector<std::string>& names);

}  // namespace census
