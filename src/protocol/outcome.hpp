#pragma once

#include <blockwork/detail/plan.hpp>

#include "protocol/settings.hpp"

namespace bw {

// Throws BadInput unless the plan can be run with these settings.
void check_plan(const detail::Plan& plan, const Settings& settings);

// Covers the grid, the order, the links, the steps and the identity, but not the callbacks.
Hash fingerprint_of(const detail::Plan& plan);

// All of these blobs in turn, or nothing if any cannot be had.
using ReadBlobs = std::function<std::optional<std::vector<Bytes>>(const std::vector<Hash>&)>;

// Of a job that is done. Nothing if `read` lacks some of it.
std::optional<Result> result_of(const detail::Plan& plan, const Record& record,
                                const ReadBlobs& read);

}  // namespace bw
