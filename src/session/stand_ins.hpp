#pragma once

// Lets a job that only stands in (Plan::stands_in) find the place of the real one.

#include <blockwork/detail/plan.hpp>

#include "session/program_node.hpp"

namespace bw {

// The first notes which call a job is for; see Plan::call. The second gives a stand-in the place
// of that call's finished job after job `last`, so that it takes no later stand-in's.
void note_call(const ProgramNode& node, int job, const detail::Plan& plan);
void note_place_of_stand_in(const ProgramNode& node, int last, Hash identity, int serial,
                            const detail::Plan& plan);

}  // namespace bw
