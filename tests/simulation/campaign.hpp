#pragma once

#include "run.hpp"

namespace bw::sim {

RunResult run_seed(std::uint64_t seed, bool tracing);

struct CampaignResult {
  std::uint64_t seeds_run = 0;
  std::uint64_t digest = 0;  // the sum of the runs' digests, so their order does not matter
  std::map<std::uint64_t, Violation> failures;
  EventCounts seeds_reaching;  // for each event, how many seeds reached it
};

struct Campaign {
  std::uint64_t first_seed = 1;
  std::uint64_t seeds = 5000;
  std::uint32_t processes = 1;
  std::function<bool(const CampaignResult&)> is_enough;  // to stop early
};

// Runs seeds in child processes, so that one that aborts or never returns is reported like any
// other.
CampaignResult run_campaign(const Campaign& campaign);

}  // namespace bw::sim
