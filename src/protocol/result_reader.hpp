#pragma once

#include <blockwork/detail/plan.hpp>

#include "protocol/output_log.hpp"

namespace bw {

// The result of a job that is done, or nothing if `read` cannot give all of it.
std::optional<Result> result_of(const detail::Plan& plan, const Record& record,
                                const ReadBlob& read);

}  // namespace bw
