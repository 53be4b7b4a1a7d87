#pragma once

#include <blockwork/detail/plan.hpp>

#include "core/hash.hpp"

namespace bw {

// Differs between builds of the program or of Blockwork.
std::string program_contents();

// The sizes and times of the re-readable files. Throws BadInput if one is missing.
Hash stamp_of_input(const detail::Plan& plan);

// All that decides a job's answer: the program, its arguments, the plan, the schedule and the
// input.
Hash fingerprint_of_job(const detail::Plan& plan, const RunOptions& options, Hash input);

}  // namespace bw
