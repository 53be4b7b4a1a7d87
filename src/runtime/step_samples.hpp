#pragma once

// What a C++ callback captures cannot be hashed, since it holds pointers and padding. So callbacks
// are compared by what they do. When a machine first reaches a round's local steps, it notes a
// block's state before them and a digest of what they make. A resume runs them again on that state.
//
// This misses what changes neither the state nor the merge's value of the sampled blocks, the
// callbacks that send, receive and combine, and all but the first round if the states are large.

#include <blockwork/detail/plan.hpp>

#include "protocol/host.hpp"

namespace bw {

// It keeps its samples as dependencies. `plan` outlives it.
std::unique_ptr<StepSampler> make_step_sampler(const detail::Plan& plan, int threads);

// Runs samples again, each in a process of its own. Names a step that now gives something else, or
// returns an empty text.
std::string find_changed_step(const detail::Plan& plan,
                              const std::vector<detail::Dependency>& earlier);

}  // namespace bw
