#pragma once

#include <blockwork/errors.hpp>

namespace bw {

// This machine has had notice and has handed over its part. The program must end with status 0, and
// must not run on, since it has no result.
struct MachineLeft : JobFailed {
  MachineLeft() : JobFailed("this machine has left the job, which goes on without it") {}
};

}  // namespace bw
