#pragma once

#include <blockwork/detail/plan.hpp>

#include "protocol/record.hpp"

namespace bw {

// Reads all of these blobs in turn, or returns nothing if any of them is unavailable.
using ReadBlobs = std::function<std::optional<std::vector<Bytes>>(const std::vector<Hash>&)>;

// The result of a job that is done, or nothing if `read` cannot give all of it.
std::optional<Result> result_of(const detail::Plan& plan, const Record& record,
                                const ReadBlobs& read);

}  // namespace bw
