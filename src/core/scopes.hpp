#pragma once

#include <blockwork/detail/plan.hpp>

namespace bw::detail {

// Whether the step that is declared next lies inside a loop or a condition.
bool has_open_scope(const Plan& plan);

}  // namespace bw::detail
