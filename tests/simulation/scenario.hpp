#pragma once

#include "faults.hpp"
#include "jobs/job.hpp"

namespace bw::sim {

// All that one run is made from. Drawn from a seed, or written by hand.
struct Scenario {
  std::uint64_t seed = 0;
  Hardware hardware;
  Settings settings;
  JobShape job;
  Declare declare = random_job;
  Duration job_time = 1s;                // roughly, if nothing goes wrong
  std::map<std::size_t, Duration> late;  // machines that start after the others
  FaultPlan faults;
  bool is_timed = false;  // beside its ideal, by checkers/pace.cpp
};

// From this seed on, jobs also go by windows and merge along axes.
inline constexpr std::uint64_t first_seed_with_windows = 1'000'000'000;
// From this seed on, within each billion, one machine is bad.
inline constexpr std::uint64_t first_seed_with_a_bad_machine = 500'000'000;
// From this seed on, they also write output while they run.
inline constexpr std::uint64_t first_seed_with_output = 5'000'000'000;
// In the billion seeds from this one on, machines are taken away with notice.
inline constexpr std::uint64_t first_seed_with_notices = 49'000'000'000;
// From this seed on, within each half billion, memory runs short and blocks are spilled.
inline constexpr std::uint64_t first_seed_with_spilling = 250'000'000;
// From this seed on, within each quarter billion, the timeouts differ from their defaults.
inline constexpr std::uint64_t first_seed_with_timeouts = 125'000'000;
// From this seed on, within each eighth of a billion, a disk, the ledger or a firewall half works.
inline constexpr std::uint64_t first_seed_with_a_partial_fault = 62'500'000;
// From this seed on, the first ten billion scenarios come again with a lasting copy or shared
// stores, and with fleets that turn over; then with a job that also slides; and then with stripes.
inline constexpr std::uint64_t first_seed_with_a_lasting_copy = 10'000'000'000;
// From this seed on, many machines are lost at once, and the job has `--on-loss
// redo`. The scenarios are those of the first seeds, and by turns have stripes, slide, or are
// not closed.
inline constexpr std::uint64_t first_seed_with_bursts = 40'000'000'000;
inline constexpr std::uint64_t seeds_with_bursts = 9'000'000'000;
// From this seed on, the first ten billion scenarios come again with an output that goes through
// stripes, however small the job is; and then once more, with a job that also slides.
inline constexpr std::uint64_t first_seed_with_stripes = 50'000'000'000;
// From this seed on, the first ten billion scenarios come again with a job that slides; and then
// once more, with one that is also not closed.
inline constexpr std::uint64_t first_seed_with_sliding = 70'000'000'000;
// From this seed on, the scenarios of all those seeds come again, with a job that is not closed.
inline constexpr std::uint64_t first_seed_with_launches = 90'000'000'000;
// From this seed on, a run is one of publishing/world.hpp instead.
inline constexpr std::uint64_t first_seed_of_publishing = 100'000'000'000;
// From this one on, it is a long job of pace.hpp, whose time is checked.
inline constexpr std::uint64_t first_seed_with_pace = 800'000'000'000;
// And from this one on, it is one of session/.
inline constexpr std::uint64_t first_seed_of_sessions = 900'000'000'000;

Scenario draw_scenario(std::uint64_t seed);
void add_bursts(Random& random, Scenario& scenario);  // and sets `--on-loss redo`

std::string describe(const Scenario& scenario);

}  // namespace bw::sim
