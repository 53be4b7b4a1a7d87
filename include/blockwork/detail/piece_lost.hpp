#pragma once

#include <blockwork/errors.hpp>

namespace bw::detail {

// An output's writer has found a staged piece missing or damaged, which only the job can make
// again.
struct PieceLost : JobFailed {
  using JobFailed::JobFailed;
};

}  // namespace bw::detail
