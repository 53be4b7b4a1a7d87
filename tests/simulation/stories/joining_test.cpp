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

// Drawn faults seldom strike before the job has begun, which is when it may wait for a second
// store.
TEST(Joining, AJobWaitsForASecondStoreOnlyIfNoTwoMachinesCouldBegin) {
  for (const char* kind : {"two-way-partition", "one-way-partition", "pair-partition",
                           "inbound-partition", "partition-from-all", "full-disk"}) {
    for (std::uint64_t seed = 1; seed <= 36; ++seed) {
      Scenario scenario{.seed = seed, .job = {.grid = {.blocks = 4}, .rereadable = false}};
      scenario.hardware.workers_by_machine.assign(2 + seed % 3, 1);
      scenario.settings.machines = 2 + seed / 3 % (1 + seed % 3);  // the others are spares
      scenario.faults = {{.kind = kind}};
      const RunResult outcome = sim::Run(scenario, false).finish();
      EXPECT_FALSE(outcome.violation) << kind << ", " << seed << ": " << outcome.violation->text;
    }
  }
}

TEST(Joining, AJobThatWaitsForALateSecondMachineBeginsWhenItComes) {
  for (std::uint64_t seed = 1; seed <= 50; ++seed) {
    Scenario scenario{.seed = seed, .job = {.grid = {.blocks = 4}, .rereadable = false}};
    scenario.hardware.workers_by_machine = {1, 1};
    scenario.settings.machines = 2;
    scenario.late[seed % 2] = 9s + static_cast<int>(seed) * 100ms;
    const RunResult outcome = sim::Run(scenario, false).finish();
    EXPECT_FALSE(outcome.violation) << seed << ": " << outcome.violation->text;
  }
}

}  // namespace
}  // namespace bw::sim
