#pragma once

#include <blockwork/detail/plan.hpp>

namespace bw {

// Throws BadInput, naming it, if one of the plan's inspected files has changed since.
void check_inspected_input(const detail::Plan& plan);

}  // namespace bw
