// A job does not wait, evict or go back for a reason that has passed or was never shown.

#include "stories/loss_story.hpp"

namespace bw::sim::losses {
namespace {

// One machine keeps restarting before the other has come, and so is on probation.
TEST(Needless, AJobBeginsWithAMachineOnProbationIfItsInputNeedsASecondStore) {
  Scenario scenario = plain_job(2, 2s);
  scenario.declare = exchange_and_merge;
  scenario.job.rereadable = false;
  scenario.late[0] = 40s;
  sim::Run run(scenario, false);
  World& world = run.world();
  for (Duration time = 3s; time < 40s; time += 3s) {
    world.timeline.after(time, [&] {
      world.machines[1].kill();
      world.machines[1].boot();
    });
  }
  const RunResult result = run.finish();
  EXPECT_FALSE(result.violation) << result.violation->text;
  EXPECT_LT(result.took, 50s);
}

// The only member has saved the input alone and died, and two new machines take over.
TEST(Needless, NoSecondStoreIsAskedForWhileTheOnlyMemberIsInDoubt) {
  struct : Observer {
    void on_status(const CoordinatorStatus& status) override {
      if (status.awaits_second_store) ++(status.heard < 2 ? when_alone : beside_another);
    }
    int when_alone = 0;
    int beside_another = 0;
  } asked;
  Scenario scenario = plain_job(4, 10s);
  scenario.declare = exchange_and_merge;
  scenario.job.rereadable = false;
  scenario.hardware.spares = 2;
  scenario.settings.machines = 2;
  sim::Run run(scenario, false);
  World& world = run.world();
  world.add_observer(asked);
  world.timeline.after(100ms, [&] { world.machines[1].lose_power(); });
  world.timeline.after(10s, [&] {
    EXPECT_TRUE(world.ledger.record()->commit);
    world.machines[0].lose_power();
    world.machines[2].boot();
    world.machines[3].boot();
  });
  world.timeline.after(40s, [&] { world.fail({"story", "time is up"}); });
  EXPECT_EQ(run.finish().violation.value().checker, "story");
  EXPECT_GT(asked.when_alone, 0);
  EXPECT_EQ(asked.beside_another, 0);
  EXPECT_FALSE(world.ledger.coordinator_status()->missing.empty());
}

// One window takes far longer than the one before it, for which a commit is waiting.
TEST(Needless, AMachineIsNotTakenToHangInAWindowThatItHasJustFinished) {
  Scenario scenario{.job = {.grid = {.blocks = {8, 1}, .windows = Windows()}},
                    .declare = random_sliding_job,
                    .job_time = 3s};
  scenario.job.seed = 218;
  scenario.job.writes_output = scenario.job.lingers = true;
  scenario.hardware.workers_by_machine.assign(2, 1);
  scenario.settings.machines = 2;
  for (scenario.seed = 1; scenario.seed <= 10; ++scenario.seed) {
    const RunResult result = sim::Run(scenario, false).finish();
    EXPECT_FALSE(result.violation) << scenario.seed << ": " << result.violation->text;
  }
}

// A machine takes over and dies before its first status. So the job was not deserted since the
// last.
TEST(Needless, ASilenceIsNotCountedFromBeforeAnotherMachinesTakeover) {
  struct : Observer {
    void on_record(const Record* /*before*/, const Record& after) override {
      if (after.view->coordinator.name != "m2" || std::exchange(has_struck, true)) return;
      world->timeline.after(0s, [this] {
        world->machines[2].lose_power();
        world->machines[3].boot();
      });
    }
    World* world = nullptr;
    bool has_struck = false;
  } at_takeover;
  Scenario scenario = plain_job(4);
  scenario.hardware.spares = 2;
  scenario.settings.machines = 1;
  scenario.settings.has_lasting_place = true;
  const Story story(scenario, 40, [&](Story& story, const Commit&) {
    World& world = *(at_takeover.world = &story.world);
    world.add_observer(at_takeover);
    ++world.lasting.down;
    world.timeline.after(5s, [&world] {
      world.machines[0].lose_power();
      world.machines[1].lose_power();
    });
    world.timeline.after(35s, [&world] {
      --world.lasting.down;
      world.machines[2].boot();
    });
  });
  EXPECT_TRUE(story.record().is_done());
  EXPECT_GE(story.waited, 35s + Timeouts::before_redo);
}

}  // namespace
}  // namespace bw::sim::losses
