#pragma once

#include <blockwork/detail/plan.hpp>

namespace bw {

// Throws BadInput, naming it, if one of the plan's inspected files has changed since.
void check_inspected_input(const detail::Plan& plan);

// The launcher, which is a later layer, sets this as the program starts.
inline bool (*may_have_copies_of_input)() = nullptr;

}  // namespace bw
