// Seeds draw too few blocks for them to be interleaved, so this story has its own grid.

#include <gtest/gtest.h>

#include "run.hpp"

namespace bw::sim {
namespace {

struct FirstPlacement : Observer {
  void on_record(const Record* /*before*/, const Record& after) override {
    if (ranges.empty() && after.view) ranges = after.view->placement.ranges;
  }
  std::vector<Placement::Range> ranges;
};

TEST(Story, BlocksThatAreInterleavedOverMachinesSurviveADeathInAnyRound) {
  for (std::uint32_t seed = 1; seed <= 12; ++seed) {
    Scenario scenario{.seed = seed,
                      .job = {.grid = {.blocks = {3, 8, 36}}},
                      .declare = exchange_and_merge,
                      .job_time = 200ms};
    scenario.hardware.workers_by_machine.assign(3, 2);
    scenario.settings = {.machines = 3, .commit_every = seed % 3};
    scenario.faults = {
        {.kind = "fail-silent", .wait = 1h, .round = Round(1 + seed % 4), .aim = Aim::actor}};
    sim::Run run(scenario, false);
    FirstPlacement first;
    run.world().add_observer(first);
    const RunResult outcome = run.finish();
    ASSERT_FALSE(outcome.violation) << "seed " << seed << ": " << outcome.violation->text;
    EXPECT_GT(run.world().ledger.record()->counters.recoveries, 0U) << "seed " << seed;
    EXPECT_FALSE(std::ranges::is_sorted(
        first.ranges, {}, [](const Placement::Range& range) { return range.worker.machine; }));
  }
}

}  // namespace
}  // namespace bw::sim
