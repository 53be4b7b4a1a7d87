#pragma once

#include <blockwork/detail/plan.hpp>

#include "protocol/settings.hpp"

namespace bw {

// Throws BadInput unless the plan can be run with these settings.
void check_plan(const detail::Plan& plan, const Settings& settings);

// Covers the grid, the order, the links, the steps and the identity, but not the callbacks.
Hash fingerprint_of(const detail::Plan& plan);

// The result of a job that is done. `bookmark` is the one state in the manifest of Ending::result.
Result result_of(const detail::Plan& plan, const Record& record, const Bytes& bookmark);

}  // namespace bw
