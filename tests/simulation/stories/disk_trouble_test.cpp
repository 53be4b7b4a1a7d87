// What a disk that is full or cannot be read may cost, and what must not stay on one.

#include "campaign.hpp"
#include "known_issue.hpp"
#include "stories/loss_story.hpp"

namespace bw::sim::losses {
namespace {

// All machines start again with empty disks, while the lasting place is out of reach for a moment.
// One has kept its replica of the output, but cannot read it for 47 s.
TEST(DiskTrouble, ALogThatCannotBeReadHoldsUpNoOtherRepair) {
  Scenario scenario = job_in_stripes(4);
  scenario.settings.has_lasting_place = true;
  Story story(scenario, 20, [](Story& story, const Commit& commit) {
    World& world = story.world;
    Disk& kept = story.holders_of(commit.output).front()->disk;
    for (Machine& machine : world.machines) {
      machine.lose_power();
      if (&machine.disk != &kept) machine.disk.replace({});
      machine.boot();
    }
    ++kept.unreadable;
    world.timeline.after(47s, [&kept] { --kept.unreadable; });
    ++world.lasting.down;
    world.timeline.after(5s, [&world] { --world.lasting.down; });
    world.timeline.after(45s, [&story, round = commit.round] {
      EXPECT_TRUE(story.record().commit && story.record().commit->round > round);
    });
  });
  EXPECT_TRUE(story.record().is_done());
  EXPECT_LT(story.events["output-damaged"], 100);
}

// The first callback after the disk has room again takes 25 s.
TEST(DiskTrouble, APauseForRoomEndsBeforeTheNextCallback) {
  struct Watcher : Observer {
    explicit Watcher(World& world) : world(world) { world.add_observer(*this); }
    void on_call(const WorkerProcess& /*worker*/, const Call& /*call*/) override {
      if (paused_at && !std::exchange(has_lingered, true)) world.running->spend(25s);
    }
    void on_status(const CoordinatorStatus& status) override {
      if (!status.no_room.empty()) paused_at = world.now();
    }

    World& world;
    std::optional<Time> paused_at;  // the last time
    bool has_lingered = false;
  };
  Scenario sliding = job_in_stripes(1);
  sliding.declare = random_sliding_job;
  sliding.job = draw_scenario(75945701279).job;  // Its blocks wait for each other in each window.
  sliding.job.lingers = false;
  for (Scenario scenario : {plain_job(1), sliding}) {
    scenario.hardware.memory_short_one_in = 1;
    scenario.settings.min_spill_bytes = 0;
    scenario.faults.push_back({.kind = "full-disk", .wait = 1s, .lasts = 5s});
    sim::Run run(scenario, false);
    Watcher watcher(run.world());
    const RunResult result = run.finish();
    EXPECT_FALSE(result.violation) << result.violation->text;
    ASSERT_TRUE(watcher.has_lingered);
    EXPECT_LT(*watcher.paused_at, 7s);
  }
}

// One machine cannot read the input while the others have no room.
bool finishes(Duration bad_for, Duration full_for, Scenario scenario = plain_job(3)) {
  for (const std::size_t machine : {0, 1})
    scenario.faults.push_back({.kind = "full-disk", .machine = machine, .lasts = full_for});
  scenario.faults.push_back({.kind = "unreadable-input",
                             .wait = 1min,
                             .trigger = "store-failing",
                             .skip = 1,
                             .machine = 2,
                             .lasts = bad_for});
  sim::Run run(scenario, false);
  const RunResult result = run.finish();
  EXPECT_FALSE(result.violation) << result.violation->text;
  EXPECT_TRUE(result.events.contains("quarantine"));
  return run.world().ledger.record()->is_done();
}

TEST(DiskTrouble, FullDisksDoNotMakeOneBadMachineAFlawOfTheJob) {
  EXPECT_TRUE(finishes(2s, 15s));
  EXPECT_TRUE(finishes(2s, 10min));
  EXPECT_TRUE(finishes(10h, 5s));
}

TEST(DiskTrouble, NorDoTheyIfBothFaultsLast) {
  for (const Duration full_for : {6s, 7s, 8s, 15s, 600s}) EXPECT_TRUE(finishes(10h, full_for));
}

TEST(DiskTrouble, NorIfTheOthersNeedRoomToCompute) {
  Scenario scenario = plain_job(3);
  scenario.job = {.grid = {.blocks = {100, 4}, .windows = Windows()}, .writes_output = true};
  scenario.declare = plain_sliding_job;
  const bool has_finished = finishes(10h, 2min, scenario);
  known_issue("a-machine-that-stays-bad-fails-a-job-whose-other-disks-stay-full",
              [&] { EXPECT_TRUE(has_finished); });
}

TEST(DiskTrouble, AJobThatSlidesEndsOnOneSlowDisk) {
  const RunResult result = run_seed(75021407892, /*tracing=*/false);
  known_issue("a-sliding-job-on-one-slow-disk-does-not-end-in-time",
              [&] { EXPECT_FALSE(result.violation); });
}

TEST(KnownIssue, ThreeUntracedSeedsPass) {
  const auto fails = [](std::uint64_t seed) {
    return static_cast<bool>(run_seed(seed, /*tracing=*/false).violation);
  };
  const bool has_failed = fails(83907994) || fails(521404397) || fails(25021404024);
  known_issue("three-seeds-fail-for-unknown-causes", [&] { EXPECT_FALSE(has_failed); });
}

// The others have been started again, and so only hold replicas.
TEST(DiskTrouble, AJobGoesOnIfTheOnlyMachineThatMayWorkHasNoRoom) {
  struct Watcher : Observer {
    void on_status(const CoordinatorStatus& status) override {
      names_full_store = names_full_store || !status.full_stores.empty();
    }
    bool names_full_store = false;
  } watcher;
  Scenario scenario = plain_job(3);
  scenario.hardware.draws_tickets = true;
  scenario.faults = {{.kind = "fail-stop", .wait = 3s, .machine = 0, .lasts = 1s},
                     {.kind = "fail-stop", .wait = 3s, .machine = 1, .lasts = 1s},
                     {.kind = "full-disk", .wait = 3s, .machine = 2}};
  sim::Run run(scenario, false);
  run.world().add_observer(watcher);
  const RunResult result = run.finish();
  EXPECT_FALSE(result.violation) << result.violation->text;
  EXPECT_TRUE(watcher.names_full_store);
}

// Both machines stall just before the last try for a second holder of the result is over.
TEST(DiskTrouble, ADiskThatIsFreedDuringAStallStillTakesTheResult) {
  Scenario scenario = plain_job(2, 1s);
  scenario.settings.commit_every = 1000;
  scenario.faults = {{.kind = "full-disk", .machine = 0, .lasts = 20s},
                     {.kind = "machine-pause",
                      .wait = 1min,
                      .trigger = "result-made",
                      .delay = 1900ms,
                      .machine = 0,
                      .lasts = 30s},
                     {.kind = "machine-pause", .machine = 1, .lasts = 30s}};
  sim::Run run(scenario, false);
  const RunResult result = run.finish();
  ASSERT_FALSE(result.violation) << result.violation->text;
  EXPECT_EQ(run.world().ledger.record()->outcome->log.holders.size(), 2);
}

TEST(DiskTrouble, ACommitWhoseUploadTheEndCutsShortIsDeleted) {
  struct Watcher : Observer {
    void on_record(const Record* /*before*/, const Record& after) override {
      if (!first) first = after.commit;
    }
    std::shared_ptr<const Commit> first;
  } watcher;
  Scenario scenario = plain_job(2, 2s);
  scenario.settings.has_lasting_place = true;
  scenario.faults = {{.kind = "clock-jump", .lasts = 1s}};
  sim::Run run(scenario, false);
  World& world = run.world();
  world.lasting.hung = 1;
  world.add_observer(watcher);
  const RunResult result = run.finish();
  ASSERT_FALSE(result.violation) << result.violation->text;
  while (world.now() < result.took + 1s) world.timeline.run_next();
  for (const Machine& machine : world.machines) {
    for (const Shard& shard : watcher.first->shards)
      EXPECT_FALSE(machine.disk.keeps(shard.manifest));
  }
}

// The job commits about once a tick, so its last commit often comes in the tick in which it ends.
TEST(DiskTrouble, ACommitThatIsReplacedJustBeforeTheEndIsDeleted) {
  struct Watcher : Observer {
    void on_record(const Record* before, const Record& after) override {
      if (is_new_commit(before, after)) replaced = before->commit;
    }
    std::shared_ptr<const Commit> replaced;
  };
  for (std::uint64_t seed = 1; seed <= 10; ++seed) {
    Scenario scenario = plain_job(2, 1s);
    scenario.seed = seed;
    scenario.faults.clear();
    scenario.settings.commit_every = 3;
    sim::Run run(scenario, false);
    World& world = run.world();
    Watcher watcher;
    world.add_observer(watcher);
    const RunResult result = run.finish();
    ASSERT_FALSE(result.violation) << result.violation->text;
    while (world.now() < result.took + 1s) world.timeline.run_next();
    for (const Machine& machine : world.machines) {
      for (const Shard& shard : watcher.replaced->shards)
        EXPECT_FALSE(machine.disk.keeps(shard.manifest)) << seed;
    }
  }
}

}  // namespace
}  // namespace bw::sim::losses
