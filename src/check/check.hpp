#pragma once

// --check: looks for the ways in which a job's own code could be quietly wrong.

#include <blockwork/detail/plan.hpp>

namespace bw {

// Runs the job several times, and says what it finds. Returns the first run's result if the job is
// sound, and otherwise throws JobFailed with the findings.
Result check_job(const detail::Plan& plan, const RunOptions& options);

}  // namespace bw
