// A machine that joins through a peer begins with a record that may be stale.

#include <gtest/gtest.h>

#include "run.hpp"

namespace bw::sim {
namespace {

// Machines that restart are told of commits older than those on their own disks.
TEST(Joining, AStaleRecordFromAPeerCostsOnlyTime) {
  for (std::uint64_t seed = 1; seed <= 150; ++seed) {
    Scenario scenario = draw_scenario(seed + (seed % 2 == 0 ? first_seed_with_output : 0));
    scenario.hardware.peers = 1;
    scenario.hardware.stale_greetings = true;
    const RunResult outcome = sim::Run(scenario, false).finish();
    EXPECT_FALSE(outcome.violation) << seed << ": " << outcome.violation->text;
  }
}

}  // namespace
}  // namespace bw::sim
