#pragma once

#include <blockwork/errors.hpp>

namespace bw::detail {

// The job has stopped for a SIGINT that the program's own handler has had too. So Python need not
// raise KeyboardInterrupt as well.
struct Interrupted : JobFailed {
  using JobFailed::JobFailed;
};

}  // namespace bw::detail
