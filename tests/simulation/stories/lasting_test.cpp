// What the lasting copy costs, and how soon it lets a new fleet go on.

#include <gtest/gtest.h>

#include "run.hpp"

namespace bw::sim {
namespace {

Scenario long_record(std::uint32_t machines, std::size_t spares, std::int64_t windows) {
  Scenario scenario{
      .seed = 1,
      .job = {.grid = {.blocks = {windows, 4}, .windows = Windows()}, .writes_output = true},
      .declare = plain_sliding_job};
  scenario.hardware.workers_by_machine.assign(machines + spares, 1);
  scenario.hardware.spares = spares;
  scenario.settings = {.machines = machines, .timeouts = Timeouts::for_job(machines)};
  scenario.settings.has_lasting_place = true;
  scenario.job_time = 5s * machines;
  return scenario;
}

struct Story : Observer {
  explicit Story(const Scenario& scenario) : run(scenario, false) {
    run.world().add_observer(*this);
    result = run.finish();
    EXPECT_FALSE(result.violation) << result.violation->text;
  }

  void on_event(std::string_view event, Machine* /*machine*/) override {
    if (event != "fault:turnover") return;
    const Record& record = *run.world().ledger.record();
    ASSERT_TRUE(record.is_commit_lasting());
    OutputLog log;
    log.seek(record.commit->output.manifest,
             [&](Hash hash) { return run.world().blobs_written.at(hash); });
    last_piece = log.pieces().back().hash;
  }

  void on_record(const Record* /*before*/, const Record& after) override {
    if (!first_committed && after.commit) first_committed = after.commit->round.value;
    if (!first_copied && after.lasting) first_copied = after.lasting->round.value;
  }

  void on_call(const WorkerProcess& /*worker*/, const Call& /*call*/) override {
    const auto has_it = [&](const Machine& machine) { return machine.disk.readable(*last_piece); };
    if (last_piece && std::ranges::none_of(run.world().machines, has_it)) ++calls_while_fetching;
  }

  sim::Run run;
  RunResult result;
  std::optional<Hash> last_piece;                              // of the commit at the turnover
  std::optional<std::uint64_t> first_committed, first_copied;  // rounds
  std::size_t calls_while_fetching = 0;
};

TEST(Lasting, ANewFleetComputesWhileItFetchesTheEarlierOutput) {
  Scenario scenario = long_record(4, 3, 400);
  scenario.faults = {{.kind = "turnover", .wait = 1min, .trigger = "lasting-copy", .skip = 4}};
  Story story(scenario);
  EXPECT_GT(story.calls_while_fetching, 0);
  EXPECT_EQ(story.result.events["pause"], 0);
}

// The place fails a little before the whole fleet goes, so that its copy lags; or just after. It
// returns two seconds after the new fleet has gone back to the input.
TEST(Lasting, AnOutageOfThePlaceDoesNotCostTheCopy) {
  struct Outage : Observer {
    explicit Outage(World& world) : world(world) { world.add_observer(*this); }

    void on_record(const Record* before, const Record& after) override {
      if (!is_new_lineage(before, after)) return;
      origin = after.commit ? after.commit->round : Round();
      if (after.commit) return;
      copied = before->lasting->round;
      world.timeline.after(2s, [this] { --world.lasting.down; });
    }

    World& world;
    Round copied, origin;
  };
  for (const Duration fails_at : {12s, 15s}) {
    Scenario scenario = long_record(4, 3, 400);
    scenario.job_time *= 5;
    scenario.settings.on_loss = OnLoss::redo;
    scenario.faults = {{.kind = "clock-jump", .lasts = 10h}, {.kind = "turnover", .wait = 14s}};
    sim::Run run(scenario, false);
    Outage outage(run.world());
    run.world().timeline.after(fails_at, [&] { ++run.world().lasting.down; });
    RunResult result = run.finish();
    EXPECT_FALSE(result.violation) << result.violation->text;
    EXPECT_GT(outage.copied, Round());
    EXPECT_EQ(outage.origin, outage.copied);
    EXPECT_EQ(result.events["reinstate"], 1);
  }
}

TEST(Lasting, ALargeJobWritesAboutOneObjectForEachStripe) {
  Scenario scenario = long_record(36, 0, 1000);
  scenario.hardware.disk_latency = 100us;
  Story story(scenario);
  const std::uint64_t copies = story.result.events["lasting-copy"];
  EXPECT_GE(copies, 2);
  EXPECT_LE(story.run.world().lasting.writes(), (copies + 1) * (6 + 2));
}

TEST(Lasting, APlaceThatNeverWorksIsReportedAndCostsNoTime) {
  const Duration usual = Story(long_record(4, 0, 400)).result.took;
  for (const char* kind : {"lasting-down", "lasting-hung"}) {
    Scenario scenario = long_record(4, 0, 800);
    scenario.job_time *= 2;
    scenario.faults = {{.kind = kind}};
    Story story(scenario);
    EXPECT_LT(story.result.took, 2.1 * usual) << kind;
    EXPECT_EQ(story.result.events["lasting-lags"], 1) << kind;
  }
}

// Each state is an object of its own, so a copy takes as long as several commits. Input that is
// not re-readable is committed at once, which leaves time for that.
TEST(Lasting, ACopyOutlastsTheCommitThatItIsOf) {
  for (std::uint64_t seed = 1; seed <= 3; ++seed) {
    Scenario scenario{.seed = seed,
                      .job = {.seed = seed, .grid = {.blocks = 100}, .rereadable = false}};
    scenario.hardware = {
        .workers_by_machine = {1, 1}, .disk_latency = 100us, .ledger_latency = 50ms};
    scenario.settings = {.machines = 2, .commit_every = 1};
    scenario.settings.has_lasting_place = true;
    scenario.settings.lasting_object_bytes = 1;
    scenario.job_time = 8s;
    Story story(scenario);
    EXPECT_EQ(story.first_copied, story.first_committed) << seed;
  }
}

// Two machines upload their parts of the first copy, and later die with a shard of a newer commit.
// The coordinator's own upload hangs until the job has gone back to its input and committed again.
TEST(Lasting, ACopyOfALineageThatWasGivenUpIsNotRecorded) {
  struct Faults : Observer {
    explicit Faults(World& its) : world(its) {}

    void on_record(const Record* /*before*/, const Record& after) override {
      if (!after.commit) return;
      Machine& coordinator = world.machine_named(after.view->coordinator.name);
      world.lasting.hung_for =
          after.lineage.number == 0 ? std::optional(coordinator.index) : std::nullopt;
      if (after.commit->round < Round(100)) return;
      for (const Shard& shard : after.commit->shards) {
        std::set<Machine*> holders;
        for (const MachineId holder : shard.holders)
          holders.insert(&world.machine_named(after.view->member(holder).node.name));
        if (holders.contains(&coordinator) || std::exchange(has_struck, true)) continue;
        EXPECT_TRUE(!after.lasting && world.lasting.writes() > 0);
        for (Machine& one : world.machines) {
          if (holders.contains(&one)) world.timeline.after(1ms, [&one] { one.lose_power(); });
        }
      }
    }

    World& world;
    bool has_struck = false;
  };
  Scenario scenario{
      .seed = 1, .job = {.grid = {.blocks = 24}}, .declare = long_job, .job_time = 20s};
  scenario.hardware.workers_by_machine.assign(4, 1);
  scenario.settings = {.machines = 4, .commit_every = 20, .on_loss = OnLoss::redo};
  scenario.settings.has_lasting_place = true;
  scenario.faults.assign(2, {.kind = "clock-jump", .lasts = 10h});  // for the checkers to count
  sim::Run run(scenario, false);
  Faults faults(run.world());
  run.world().add_observer(faults);
  RunResult result = run.finish();
  EXPECT_FALSE(result.violation) << result.violation->text;
  EXPECT_EQ(result.events["redo"], 1);
  EXPECT_GT(result.events["lasting-copy"], 0);
}

TEST(Lasting, AnotherHolderStandsInForOneThatCannotWrite) {
  for (std::size_t machine = 0; machine < 3; ++machine) {
    Scenario scenario = long_record(3, 0, 200);
    scenario.faults = {{.kind = "lasting-out-of-reach", .machine = machine}};
    Story story(scenario);
    EXPECT_GT(story.result.events["lasting-copy"], 3);
    EXPECT_EQ(story.result.events["lasting-lags"], 0);
  }
}

Scenario on_a_file_system(Scenario scenario) {
  scenario.hardware.has_lasting_folders = true;
  return scenario;
}

TEST(Lasting, NoCopyGoesToTheOwnDiskOfOneOfTwoMachines) {
  for (std::size_t machine = 0; machine < 2; ++machine) {
    Scenario scenario = on_a_file_system(long_record(2, 0, 200));
    scenario.faults = {{.kind = "lasting-unmounted", .machine = machine}};
    Story story(scenario);
    EXPECT_EQ(story.result.events["lasting-copy"], 0);
    EXPECT_EQ(story.result.events["lasting-lags"], 1);
  }
}

TEST(Lasting, ACoordinatorThatLosesTheMountHandsItsRoleOver) {
  Scenario scenario = on_a_file_system(long_record(4, 0, 400));
  scenario.faults = {{.kind = "lasting-unmounted",
                      .wait = 1min,
                      .trigger = "lasting-copy",
                      .aim = Aim::coordinator}};
  Story story(scenario);
  EXPECT_EQ(story.result.events["handover"], 1);
  EXPECT_GT(story.result.events["lasting-copy"], 3);
  EXPECT_GT(story.result.events["lasting:removed"], 0);
}

// Two new machines lack the mount. A third has it, and comes during their pause, or after it.
TEST(Lasting, ALateMachineWithTheMountIsAskedForTheCopy) {
  for (const Duration late : {18s, 40s}) {
    Scenario scenario = on_a_file_system(long_record(2, 3, 400));
    scenario.job_time = 200s;
    scenario.hardware.store_sight = StoreSight::all;  // so that they look for the old stores too
    scenario.settings.on_loss = OnLoss::redo;
    scenario.faults.assign(2, {.kind = "clock-jump", .lasts = 10h});  // for the checkers to count
    sim::Run run(scenario, false);
    World& world = run.world();
    const std::function<void()> replace_fleet = [&] {
      if (!world.ledger.record()->is_commit_lasting())
        return world.timeline.after(100ms, replace_fleet);
      for (const std::size_t old : {0, 1}) {
        world.machines[old].lose_power();
        world.machines[old].disk.replace({});
      }
      for (const std::size_t spare : {2, 3}) {
        world.machines[spare].lacks_mount = 1;
        world.machines[spare].boot();
      }
      world.timeline.after(late, [&] { world.machines[4].boot(); });
    };
    world.timeline.after(100s, replace_fleet);
    RunResult result = run.finish();
    EXPECT_FALSE(result.violation) << result.violation->text;
    EXPECT_GT(result.events["pause"], 0);
    EXPECT_EQ(result.events["redo"], late == 18s ? 0 : 1);
    EXPECT_EQ(result.events["reinstate"], result.events["redo"]);
  }
}

}  // namespace
}  // namespace bw::sim
