#pragma once

// Tells whether a plan can be run, and whether two plans are the same.

#include <blockwork/detail/plan.hpp>

#include "protocol/settings.hpp"

namespace bw {

// Throws BadInput unless the plan can be run with these settings.
void check_plan(const detail::Plan& plan, const Settings& settings);

// The hash covers the grid, the order, the links, the steps and whatever the job has added to its
// fingerprint, but not the callbacks.
Hash fingerprint_of(const detail::Plan& plan);

// The number by which an analyst knows the step at `index`. It counts from 1, and leaves out loops,
// conditions and the library's own steps. The index after the last stands for the gather.
std::uint32_t step_number(const detail::Plan& plan, std::uint32_t index);

}  // namespace bw
