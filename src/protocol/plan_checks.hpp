#pragma once

// Whether a plan can be run, and whether two are the same.

#include <blockwork/detail/plan.hpp>

#include "protocol/settings.hpp"

namespace bw {

// Throws BadInput unless the plan can be run with these settings.
void check_plan(const detail::Plan& plan, const Settings& settings);

// Covers the grid, the order, the links, the steps and the identity, but not the callbacks.
Hash fingerprint_of(const detail::Plan& plan);

// The number by which an analyst knows the step at `index`: from 1, without loops, conditions and
// the library's own steps. The index after the last stands for the gather.
std::uint32_t step_number(const detail::Plan& plan, std::uint32_t index);

}  // namespace bw
