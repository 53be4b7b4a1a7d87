#pragma once

#include <blockwork/io/variable.hpp>

namespace bw::detail {

// Whether an interpreter computes its cells. No cache holds those, so each view costs as much
// again.
bool is_computed(const Variable& variable);

}  // namespace bw::detail
