#pragma once

// How a machine's --memory is divided among its processes, its blocks and its node's buffers.

#include <blockwork/detail/plan.hpp>

#include "job/job_dir.hpp"
#include "protocol/settings.hpp"

namespace bw {

// Lowers the limit of each buffer in `settings` to its share of the memory. Throws BadInput if the
// job cannot fit however small they are.
void fit_in_memory(Settings& settings, const detail::Plan& plan, const RunOptions& options,
                   const JobFile& file);

}  // namespace bw
