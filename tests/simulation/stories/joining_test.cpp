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

// The checker of pauses sees that no round runs meanwhile.
TEST(Joining, ALoneSurvivorSavesItsInputAndWaitsForASecondMachine) {
  struct Loads : Observer {
    explicit Loads(World& world) : world(world) { world.add_observer(*this); }
    void on_call(const WorkerProcess& /*worker*/, const Call& call) override {
      if (call.kind == Call::Kind::load) last_at = world.now();
    }
    World& world;
    Time last_at{};
  };
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    Scenario scenario{.seed = seed,
                      .job = {.seed = seed, .grid = {.blocks = 4}, .rereadable = false}};
    scenario.hardware.workers_by_machine = {1, 1};
    scenario.settings.machines = 2;
    scenario.job_time = 10s;
    scenario.faults = {{.kind = "empty-disk", .wait = 1s, .trigger = "start", .machine = seed % 2},
                       {.kind = "fail-silent", .wait = 10s, .machine = 1 - seed % 2, .lasts = 1s}};
    sim::Run run(scenario, false);
    Loads loads(run.world());  // NOLINT(misc-const-correctness): the world changes it
    const RunResult outcome = run.finish();
    EXPECT_FALSE(outcome.violation) << seed << ": " << outcome.violation->text;
    EXPECT_LT(loads.last_at, 10s) << seed << ": the survivor's restart has cost the input";
  }
}

TEST(Joining, ItSavesTheInputAgainIfItsOneCopyRotsMeanwhile) {
  Scenario scenario{.seed = 1, .job = {.grid = {.blocks = 4}, .rereadable = false}};
  scenario.hardware.workers_by_machine = {1, 1};
  scenario.settings.machines = 2;
  scenario.faults = {
      {.kind = "empty-disk", .wait = 1s, .trigger = "start", .machine = 1, .lasts = 20s},
      {.kind = "disk-rot", .wait = 15s, .machine = 0, .lasts = 0s}};
  bool has_rotted = false;
  for (; scenario.seed <= 10; ++scenario.seed) {
    const RunResult outcome = sim::Run(scenario, false).finish();
    EXPECT_FALSE(outcome.violation) << outcome.violation->text;
    EXPECT_FALSE(outcome.events.contains("operator:start-over"));
    has_rotted = has_rotted || outcome.events.contains("replica-damaged");
  }
  EXPECT_TRUE(has_rotted);
}

}  // namespace
}  // namespace bw::sim
