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

  // Whether the callbacks, with this launch's captured values, still make of another machine's
  // samples what they did there. Nothing if `gives_up` first. `notes` are from
  // notes_on_changed_step().
  std::optional<bool> reproduces(const std::vector<detail::Dependency>& notes,
                                 const std::function<bool()>& gives_up);

  void finish();  // waits a few seconds at most for the trials that are left

 private:
  std::uint64_t tag_;
  Fd socket_;
  pid_t process_ = 0;
  int answers_due_ = 0;
  std::string unsent_;  // of the questions
};

// Runs samples again, each in a process of its own. Names a step that now gives something else, or
// returns an empty text.
std::string find_changed_step(const detail::Plan& plan,
                              const std::vector<detail::Dependency>& earlier);

// The samples that this tries, and their findings. The one that it has named `changed` comes first.
// There are none if it has named no sample.
std::vector<detail::Dependency> notes_on_changed_step(
    const std::vector<detail::Dependency>& earlier, const std::string& changed);

}  // namespace bw
