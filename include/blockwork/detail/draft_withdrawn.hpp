#pragma once

#include <blockwork/errors.hpp>

namespace bw::detail {

// Another job that was about to publish to the same path has taken a writer's draft away. That job
// may have lost its own draft in turn, so the writer should try again.
struct DraftWithdrawn : JobFailed {
  using JobFailed::JobFailed;
};

}  // namespace bw::detail
