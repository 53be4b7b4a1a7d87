#pragma once

// Tells apart the jobs of a script that have one identity, by Plan::call_site. On one host, a job
// from another call site is computed as a new one (job/earlier_jobs.hpp). Separate machines could
// disagree about that, so here it is refused.

#include <blockwork/detail/plan.hpp>

#include "session/program_node.hpp"

namespace bw {

// How many jobs the program has passed over without making them, if an earlier launch has begun
// this one after job `last`, from the same call site. Otherwise 0.
int jobs_skipped_before(const ProgramNode& node, int last, Hash identity, int serial,
                        const detail::Plan& plan);

// Notes the call site from which this machine has come to `job`. Throws BadInput if it would use
// work that was saved from another.
void check_call_site(const ProgramNode& node, int job, Hash identity, const detail::Plan& plan);

// The first notes which call a job is for; see Plan::call. The second gives a stand-in the place
// of that call's finished job after job `last`, so that it takes no later stand-in's.
void note_call(const ProgramNode& node, int job, const detail::Plan& plan);
void note_place_of_stand_in(const ProgramNode& node, int last, Hash identity, int serial,
                            const detail::Plan& plan);
bool has_noted_call(const ProgramNode& node, int job, const detail::Plan& plan);

}  // namespace bw
