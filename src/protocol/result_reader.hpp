#pragma once

#include <blockwork/detail/plan.hpp>

#include "protocol/record.hpp"

namespace bw {

// All of these blobs in turn, or nothing if any cannot be had.
using ReadBlobs = std::function<std::optional<std::vector<Bytes>>(const std::vector<Hash>&)>;

// Of a job that is done. Nothing if `read` lacks some of it.
std::optional<Result> result_of(const detail::Plan& plan, const Record& record,
                                const ReadBlobs& read);

}  // namespace bw
