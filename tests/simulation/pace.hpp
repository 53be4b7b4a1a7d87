#pragma once

// Jobs of the size and length of real ones, under the faults of ordinary life, whose time is
// checked beside their ideal.

#include "scenario.hpp"

namespace bw::sim {

// A row of blocks that take a local step and exchange in each iteration. They also merge in every
// `merge_every`th, unless that is 0.
Declare loop_job(std::int64_t iterations, std::int64_t merge_every);
// Nearly all of its time goes into local steps of one round, which follows `exchanges` short ones.
Declare long_step_job(int exchanges);

// An undisturbed job whose time is checked. `job_time` is roughly what it takes.
Scenario paced_scenario(Declare declare, std::uint32_t machines, std::int64_t blocks,
                        Duration job_time);

// These add a fault that strikes `wait` after the one before.
// The machines from `first` on die with their disks, and as many new ones start after `delay`.
void add_replacement(Scenario& scenario, Duration wait, std::size_t first, std::size_t count,
                     Duration delay);
// A fault of that kind strikes every machine.
void add_outage(Scenario& scenario, Duration wait, const std::string& kind, Duration length);

// Every sixth is a random job with late machines instead, whose time is not checked.
Scenario draw_paced_scenario(std::uint64_t seed);

}  // namespace bw::sim
