#pragma once

// What a C++ callback captures cannot be hashed, since it holds pointers and padding. So callbacks
// are compared by what they do. When a machine first reaches a round's local steps, it notes a
// block's state before them and a digest of what they make. A resume runs them again on that state.
//
// This misses what changes neither the state nor the merge's value of the sampled blocks, the
// callbacks of exchanges, conditions and outputs, and all but the first round if the states are
// large.

#include <blockwork/detail/plan.hpp>

#include "protocol/host.hpp"
#include "runtime/system.hpp"

namespace bw {

// Otherwise every forked worker or trial would draw the same numbers.
// A job that needs repeatable numbers should use Block::seed.
void reseed_c_generators();

// It keeps its samples as dependencies. `plan` outlives it.
std::unique_ptr<StepSampler> make_step_sampler(const detail::Plan& plan, int threads);

// A process that tries this host's samples as they are taken, just as a resume would. So a resume
// knows what a trial of the same callbacks gives, even if a worker gave something else by chance or
// because of its earlier calls. It forks, and must be made before the outputs are prepared.
class SampleTrials {
 public:
  SampleTrials(const detail::Plan& plan, const fs::path& dependencies);
  SampleTrials(const SampleTrials&) = delete;
  ~SampleTrials();

  void finish();  // waits a few seconds at most for the trials that are left

 private:
  Fd socket_;
  pid_t process_ = 0;
};

// Runs samples again, each in a process of its own. Names a step that now gives something else, or
// returns an empty text.
std::string find_changed_step(const detail::Plan& plan,
                              const std::vector<detail::Dependency>& earlier);

}  // namespace bw
