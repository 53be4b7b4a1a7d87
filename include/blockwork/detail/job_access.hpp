#pragma once

#include <blockwork/detail/plan.hpp>

namespace bw::detail {

// What lies beneath a Job, for the Python binding and for tests. It is not part of the public API.
struct JobAccess {
  static Plan& plan(auto& job) { return job.plan_; }

  // The job's own state of a block, given the pointer that the engine passes to a plan's callbacks.
  template <class Job>
  static auto& state(void* held) {
    return Job::state(held);
  }
};

inline Plan& plan_of(auto& job) { return JobAccess::plan(job); }

}  // namespace bw::detail
