// Faults that once kept a job from ever ending. None of them is repaired: the job must get past it.

#include <gtest/gtest.h>

#include "run.hpp"

namespace bw::sim {
namespace {

Scenario plain_job(std::size_t machines) {
  Scenario scenario{.job = {.grid = {.blocks = 24}}, .declare = long_job, .job_time = 4s};
  scenario.hardware.workers_by_machine.assign(machines, 1);
  scenario.settings.machines = machines;
  scenario.settings.commit_every = 20;
  return scenario;
}

// The operator repairs what keeps a job paused, so faults that last are given an end that is far
// off.
constexpr Duration for_good = 1h;

using Check = std::function<void(const Record&, EventCounts&)>;

void expect_end_within(Duration limit, Scenario scenario, const Check& check = {},
                       const std::function<void(World&)>& prepare = {}) {
  for (scenario.seed = 1; scenario.seed <= 8; ++scenario.seed) {
    SCOPED_TRACE(scenario.seed);
    sim::Run run(scenario, false);
    World& world = run.world();
    // A machine that is cut off may never hear of the end, so the run is stopped.
    world.timeline.after(limit, [&] { world.fail({"story", "time is up"}); });
    if (prepare) prepare(world);
    RunResult result = run.finish();
    ASSERT_TRUE(!result.violation || result.violation->checker == "story")
        << result.violation->text;
    ASSERT_TRUE(world.ledger.record()->outcome) << "the job has not ended";
    if (check) check(*world.ledger.record(), result.events);
  }
}

Action cut(World& world, std::set<std::string> side, std::set<std::string> other) {
  return world.network.partition([=](const Process& from, const Machine& to, const Process*) {
    return (side.contains(from.machine.name) && other.contains(to.name)) ||
           (other.contains(from.machine.name) && side.contains(to.name));
  });
}

TEST(Progress, OneBadDiskStopsNoCommit) {
  for (const char* kind : {"hung-disk", "nearly-full-disk", "unreadable-disk"}) {
    for (const std::size_t machine : {0, 2}) {
      SCOPED_TRACE(kind);
      Scenario scenario = plain_job(4);
      scenario.job_time = 15s;  // longer than a first quarantine
      scenario.faults = {{.kind = kind, .wait = 1s, .machine = machine, .lasts = for_good}};
      expect_end_within(90s, scenario);
    }
  }
}

// Such a disk passes each probe, and is the only one that could take a second replica.
TEST(Progress, ANearlyFullDiskDoesNotHoldUpTheOnlyOtherMachine) {
  for (const bool writes_output : {false, true}) {
    for (const std::size_t machine : {0, 1}) {
      Scenario scenario = plain_job(2);
      scenario.job_time = 30s;  // long enough for three quarantines
      scenario.job.writes_output = writes_output;
      if (writes_output) scenario.declare = exchange_and_merge;
      scenario.faults = {
          {.kind = "nearly-full-disk", .wait = 2s, .machine = machine, .lasts = for_good}};
      expect_end_within(2min, scenario);
    }
  }
}

// Each fetch takes longer than the nearly full disk needs to pass its probe.
TEST(Progress, ANearlyFullDiskDoesNotTakeAFetchFromASlowOne) {
  Scenario scenario = plain_job(3);
  scenario.job.grid.blocks = 2;
  scenario.settings.commit_every = 50;
  scenario.faults = {{.kind = "nearly-full-disk", .machine = 1, .lasts = for_good},
                     {.kind = "slow-disk", .machine = 2, .lasts = for_good}};
  expect_end_within(5min, scenario);
}

TEST(Progress, ADiskThatCannotBeReadLosesNoOutputTwice) {
  for (const std::size_t machine : {0, 1, 2, 3}) {
    Scenario scenario = plain_job(4);
    scenario.job.grid.blocks = 256;
    scenario.job.writes_output = true;
    scenario.declare = exchange_and_merge;
    scenario.faults = {{.kind = "unreadable-disk", .machine = machine, .lasts = for_good}};
    expect_end_within(60s, scenario,
                      [](const Record&, EventCounts& events) { EXPECT_LE(events["rollback"], 2); });
  }
}

TEST(Progress, ACoordinatorThatCannotWriteTheLedgerIsReplacedAndNobodyIsEvicted) {
  Scenario scenario = plain_job(3);
  scenario.faults = {
      {.kind = "ledger-read-only", .wait = 1s, .aim = Aim::coordinator, .lasts = for_good}};
  expect_end_within(30s, scenario, [](const Record& record, EventCounts&) {
    EXPECT_EQ(record.counters.recoveries, 0);
  });
}

TEST(Progress, MachinesThatCannotDialTheFirstFindEachOther) {
  for (const std::size_t machines : {3, 6, 40}) {
    Scenario scenario = plain_job(machines);
    scenario.faults = {{.kind = "inbound-partition", .machine = 0, .lasts = for_good}};
    expect_end_within(60s, scenario, [&](const Record& record, EventCounts&) {
      EXPECT_EQ(record.view->count_alive(), machines - 1);
      EXPECT_GT(record.counters.commits, 0);
      EXPECT_LE(record.view->epoch, Epoch(6));
    });
  }
}

TEST(Progress, TheyDoSoAfterAResumeAtOtherAddresses) {
  Scenario scenario = plain_job(4);
  scenario.hardware.fixed_ports = false;
  scenario.faults = {{.kind = "fail-stop", .wait = 2s, .machine = 0, .lasts = 1s},
                     {.kind = "fail-stop", .machine = 1, .lasts = 6s},
                     {.kind = "fail-stop", .machine = 2, .lasts = 6s},
                     {.kind = "fail-stop", .machine = 3, .lasts = 6s},
                     {.kind = "inbound-partition", .machine = 0, .lasts = for_good}};
  expect_end_within(60s, scenario);
}

TEST(Progress, ACoordinatorThatIsHeardButHearsNobodyDoesNotKeepTheJobPaused) {
  Scenario scenario = plain_job(5);
  scenario.faults = {
      {.kind = "inbound-partition", .wait = 2s, .aim = Aim::coordinator, .lasts = for_good}};
  expect_end_within(30s, scenario);
}

TEST(Progress, AMachineThatIsCutOffStopsTakingOverFromASlowStatus) {
  Scenario scenario = plain_job(4);
  scenario.job_time = 20s;
  scenario.faults = {{.kind = "ledger-slow", .lasts = for_good},
                     {.kind = "inbound-partition", .wait = 1s, .machine = 1, .lasts = for_good}};
  expect_end_within(100s, scenario, [](const Record&, EventCounts& events) {
    EXPECT_LE(events["takeover"] + events["takeover-with-votes"], 8);
  });
}

// Calls `act` once, with the first commit that has some output: its holders, and all other
// machines.
struct OnceOutputIsCommitted : Observer {
  using Act = std::function<void(World&, std::set<std::string>, std::set<std::string>)>;
  OnceOutputIsCommitted(World& world, Act act) : world(world), act(std::move(act)) {
    world.add_observer(*this);
  }
  void on_record(const Record* /*before*/, const Record& after) override {
    if (!act || !after.commit || after.commit->output.manifest == Hash()) return;
    std::set<std::string> holders;
    std::set<std::string> others;
    for (const Member& member : after.view->members) others.insert(member.node.name);
    for (const MachineId holder : after.commit->output.holders)
      holders.insert(others.extract(after.view->member(holder).node.name));
    std::exchange(act, nullptr)(world, holders, others);
  }
  World& world;
  Act act;
};

void expect_end_after_cut(std::size_t machines, std::size_t coordinator,
                          const OnceOutputIsCommitted::Act& act) {
  Scenario scenario = plain_job(machines);
  scenario.job.grid.blocks = 256;
  scenario.job.writes_output = true;
  scenario.declare = exchange_and_merge;
  scenario.settings.commit_every = 1;
  // A fault that is not over keeps the operator from acting, and the checkers allow evictions.
  scenario.faults = {{.kind = "clock-jump", .lasts = for_good}};
  for (std::size_t machine = 0; machine < machines; ++machine) {
    if (machine != coordinator) scenario.late[machine] = Timeouts::bootstrap_head_start + 1s;
  }
  std::optional<OnceOutputIsCommitted> trigger;
  expect_end_within(
      60s, scenario, [](const Record&, EventCounts& events) { EXPECT_GT(events["pause"], 0); },
      [&](World& world) { trigger.emplace(world, act); });
}

TEST(Progress, TheHalfThatHasEveryReplicaEndsThePause) { expect_end_after_cut(4, 1, cut); }

TEST(Progress, AMachineThatReachesTheOutputsHoldersEndsThePause) {
  expect_end_after_cut(
      24, 1, [](World& world, std::set<std::string> holders, std::set<std::string> others) {
        // All lose the holders, and all but the coordinator get them back.
        world.timeline.after(10s, cut(world, holders, others));
        cut(world, {world.ledger.record()->view->coordinator.name}, holders);
      });
}

// The rounds are so long that nothing is committed between the two partitions.
TEST(Progress, TheSideWithTheReplicasEndsThePauseAgainWhenAPartitionReturns) {
  Scenario scenario = plain_job(5);
  scenario.seed = 1;
  scenario.job.grid.blocks = 1;
  scenario.job_time = 10h;
  scenario.settings.commit_every = 1;
  scenario.faults = {{.kind = "clock-jump", .lasts = for_good}};
  sim::Run run(scenario, false);
  World& world = run.world();
  std::set<std::string> holders;
  std::set<std::string> others;
  Action cut_twice = [&] {
    const Record& record = *world.ledger.record();
    if (!record.commit) return world.timeline.after(1s, cut_twice);
    for (const Member& member : record.view->members) others.insert(member.node.name);
    for (const MachineId holder : record.commit->shards.front().holders)
      holders.insert(others.extract(record.view->member(holder).node.name));
    world.timeline.after(20s, cut(world, holders, others));
    world.timeline.after(25s, [&] { cut(world, holders, others); });
    world.timeline.after(80s, [&] { world.fail({"story", "time is up"}); });
  };
  world.timeline.after(10s, cut_twice);
  RunResult result = run.finish();
  ASSERT_TRUE(result.violation);
  EXPECT_EQ(result.violation->checker, "story") << result.violation->text;
  EXPECT_GE(result.events["pause"], 2);
  EXPECT_TRUE(holders.contains(world.ledger.record()->view->coordinator.name));
}

// Eight rounds, and then one in which every block fails.
DeclaredJob job_that_fails_everywhere(const JobShape& shape, Mischief& mischief) {
  Job<Tile> job(RunOptions{}, shape.grid);
  job.load([](const Block& block) { return Tile{.loud = block.id().value}; }, Rereadable{});
  const auto exchange = [&] {
    job.exchange<int>(
        Links::adjacent(job.decomposition(), Neighbors::faces), [](Tile&, Outbox<int>&) {},
        [](Tile&, Inbox<int>&) {});
  };
  job.repeat(8, exchange);
  job.each([&mischief](Tile&) { mischief.misbehave(); });
  exchange();
  return {detail::plan_of(job)};
}

TEST(Progress, AStepThatFailsEverywhereCostsAFewRecoveriesHoweverManyMachinesThereAre) {
  for (const Flaw flaw : {Flaw::throws, Flaw::crashes_always}) {
    Scenario scenario = plain_job(64);
    scenario.job.grid.blocks = 512;
    scenario.job.flaw = flaw;
    scenario.job.is_every_block_a_culprit = true;
    scenario.declare = job_that_fails_everywhere;
    scenario.faults = {{.kind = "clock-jump", .lasts = for_good}};
    expect_end_within(60s, scenario, [](const Record& record, EventCounts& events) {
      EXPECT_EQ(record.outcome->kind, OutcomeKind::failed);
      EXPECT_LE(events["replay"] + events["rollback"], 6);
    });
  }
}

// Only one machine can then have blocks, and no other may get them back before that one is found.
// Each broken link takes longer to find than a first quarantine lasts.
TEST(Progress, AJobEndsOnOneMachineIfOnlyTheNodesReachEachOther) {
  Scenario scenario = plain_job(8);
  scenario.settings.timeouts.failure = 10s;
  scenario.settings.commit_every = 1000;  // so that no blocks are moved
  scenario.faults = {{.kind = "clock-jump", .lasts = for_good}};
  expect_end_within(
      10min, scenario,
      [](const Record& record, EventCounts&) { EXPECT_LE(record.counters.recoveries, 7); },
      [](World& world) {
        world.network.partition(
            [&](const Process& from, const Machine& to, const Process* receiver) {
              return &from.machine != &to && receiver != nullptr &&
                     receiver != world.machines[to.index].node();
            });
      });
}

TEST(Progress, TheMachinesThatAreLeftOutvoteACoordinatorThoughAllOfTheSampleHaveDied) {
  Scenario scenario = plain_job(20);
  scenario.job_time = 60s;
  scenario.faults = {{.kind = "clock-jump", .lasts = for_good}};
  expect_end_within(10min, scenario, {}, [](World& world) {
    for (int death = 0; death < 16; ++death) {
      world.timeline.after(2s + death * 4s, [&world, death] {
        world.machine_named(world.ledger.record()->view->sample()[death]->node.name).kill();
      });
    }
    world.timeline.after(70s, [&world] {
      std::set<std::string> all;
      for (const Machine& machine : world.machines) all.insert(machine.name);
      const std::string coordinator = world.ledger.record()->view->coordinator.name;
      all.erase(coordinator);
      cut(world, {coordinator}, all);
    });
  });
}

// The job waits for a sixth machine, which never comes, when its coordinator dies. With this
// failure timeout, a successor that is cut off stops waiting before the others may challenge it.
TEST(Progress, AMachineThatIsCutOffBeforeTheStartDoesNotDoTheJobAlone) {
  Scenario scenario = plain_job(5);
  scenario.settings.machines = 6;
  scenario.settings.timeouts.failure = 10s;
  scenario.faults = {{.kind = "clock-jump", .lasts = for_good}};
  expect_end_within(
      5min, scenario,
      [](const Record& record, EventCounts&) { EXPECT_EQ(record.view->count_alive(), 3); },
      [](World& world) {
        world.timeline.after(1s, [&world] { cut(world, {"m1"}, {"m0", "m2", "m3", "m4"}); });
        world.timeline.after(3s, [&world] { world.machine_named("m0").kill(); });
      });
}

// The coordinator has heard none of the other side, or has lost them shortly before it would begin.
TEST(Progress, NorDoTwoMachinesThatAreCutOffFromThree) {
  for (const Duration cut_at : {0s, 7s}) {
    Scenario scenario = plain_job(5);
    scenario.settings.machines = 6;
    scenario.faults = {{.kind = "clock-jump", .lasts = for_good}};
    expect_end_within(
        5min, scenario,
        [](const Record& record, EventCounts&) { EXPECT_EQ(record.view->count_alive(), 3); },
        [cut_at](World& world) {
          world.timeline.after(cut_at, [&world] { cut(world, {"m0", "m1"}, {"m2", "m3", "m4"}); });
        });
  }
}

TEST(Progress, TheSmallerSideDoesNotTakeTheRoleWithMoreOfTheSample) {
  for (const int machines : {27, 35}) {
    Scenario scenario = plain_job(machines);
    scenario.job_time = 30s;
    scenario.faults = {{.kind = "clock-jump", .lasts = for_good}};
    const auto split = [](World& world) {
      const View& view = *world.ledger.record()->view;
      std::set<std::string> smaller, larger{view.coordinator.name};
      for (const Member* member : view.sample()) {
        if (smaller.size() < 12 && !larger.contains(member->node.name))
          smaller.insert(member->node.name);
      }
      for (const Member& member : view.members) {
        if (smaller.contains(member.node.name) || larger.contains(member.node.name)) continue;
        (smaller.size() < view.members.size() / 2 ? smaller : larger).insert(member.node.name);
      }
      cut(world, smaller, larger);
    };
    expect_end_within(
        10min, scenario,
        [machines](const Record& record, EventCounts& events) {
          EXPECT_EQ(events["takeover-with-votes"], 0);
          EXPECT_EQ(record.view->count_alive(), machines / 2 + 1);
        },
        [&](World& world) { world.timeline.after(500ms, [&] { split(world); }); });
  }
}

struct Side {
  std::size_t machines;
  std::size_t of_sample;
};

// The coordinator and its first successor are on the first side.
void cut_into(World& world, const std::vector<Side>& sizes) {
  const View& view = *world.ledger.record()->view;
  std::vector<std::set<std::string>> sides(sizes.size());
  std::set<std::string> placed;
  const auto place = [&](const NodeInfo& node, std::size_t side, std::size_t limit) {
    if (sides[side].size() < limit && placed.insert(node.name).second)
      sides[side].insert(node.name);
  };
  place(view.coordinator, 0, 1);
  for (std::size_t side = 0; side < sides.size(); ++side) {
    for (const Member* member : view.sample()) place(member->node, side, sizes[side].of_sample);
  }
  for (std::size_t side = 0; side < sides.size(); ++side) {
    for (const Member& member : view.members) place(member.node, side, sizes[side].machines);
    for (std::size_t other = 0; other < side; ++other) cut(world, sides[side], sides[other]);
  }
}

RunResult run_with_split(std::size_t machines, const std::function<void(World&)>& split,
                         const std::function<void(const Record&)>& check = {}) {
  Scenario scenario = plain_job(machines);
  scenario.seed = 1;
  scenario.job_time = 30s;
  scenario.faults = {{.kind = "clock-jump", .lasts = for_good}};
  sim::Run run(scenario, false);
  World& world = run.world();
  world.timeline.after(500ms, [&] { split(world); });
  world.timeline.after(150s, [&] { world.fail({"story", "time is up"}); });
  RunResult result = run.finish();
  if (check) check(*world.ledger.record());
  return result;
}

TEST(Progress, TheRoleComesToRestAmongThreeLargeSides) {
  RunResult result = run_with_split(48, [](World& world) {
    cut_into(world, {{18, 5}, {20, 4}, {10, 7}});
  });
  EXPECT_LE(result.events["takeover-with-votes"], 4);
}

TEST(Progress, TheLargerSideGoesOnThoughTheCoordinatorDiesAtTheCut) {
  const auto split = [](World& world) {
    cut_into(world, {{9, 4}, {11, 11}});
    world.machine_named(world.ledger.record()->view->coordinator.name).kill();
  };
  run_with_split(20, split,
                 [](const Record& record) { EXPECT_EQ(record.view->count_alive(), 11); });
}

TEST(Progress, TheLargerSideGoesOnThoughItHasLessOfTheSample) {
  const auto split = [](World& world) { cut_into(world, {{13, 10}, {14, 6}}); };
  run_with_split(27, split,
                 [](const Record& record) { EXPECT_EQ(record.view->count_alive(), 14); });
}

// Nothing is committed, so any side could finish.
TEST(Progress, TheLargestOfAnySidesGoesOn) {
  for (std::uint64_t seed = 1; seed <= 12; ++seed) {
    Random random(seed);
    std::vector<std::set<std::string>> sides(random.between(2, 5));
    Scenario scenario = plain_job(random.between(18, 48));
    scenario.seed = seed;
    scenario.job_time = 60s;
    scenario.settings.commit_every = 100'000;
    scenario.faults = {{.kind = "clock-jump", .lasts = for_good}};
    for (std::size_t i = 0; i < scenario.settings.machines; ++i)
      sides[random.below(sides.size())].insert(fmt::format("m{}", i));
    const std::size_t largest = std::ranges::max(sides, {}, &std::set<std::string>::size).size();
    sim::Run run(scenario, false);
    World& world = run.world();
    world.timeline.after(500ms, [&] {
      for (std::size_t side = 0; side < sides.size(); ++side) {
        for (std::size_t other = 0; other < side; ++other) cut(world, sides[side], sides[other]);
      }
    });
    world.timeline.after(50s, [&] { world.fail({"story", "time is up"}); });
    RunResult result = run.finish();
    SCOPED_TRACE(seed);
    EXPECT_EQ(result.violation->checker, "story") << result.violation->text;
    EXPECT_EQ(world.ledger.record()->view->count_alive(), largest);
    EXPECT_LT(result.events["takeover-with-votes"], sides.size());
  }
}

void expect_no_violation(std::uint64_t seed) {
  const RunResult result = sim::Run(draw_scenario(seed), false).finish();
  EXPECT_FALSE(result.violation) << result.violation->text;
}

// Datagrams are blocked, and a member that cannot read the ledger has missed a record.
TEST(Progress, ANewCoordinatorUpdatesAMemberThatOnlyAnswersProbes) {
  for (const std::uint64_t seed : {30054793, 30455133}) expect_no_violation(seed);
}

// m4 is cut off from the new coordinator alone, and the old one relays its heartbeats.
TEST(Progress, AMemberThatGetsRepliesButNoRecordCatchesUp) { expect_no_violation(30935453); }

// It had joined late, and gave up a commit after a pause of 9 s.
TEST(Progress, AMemberThatIsHandedTheRoleDoesNotTakeTheJobForDeserted) {
  expect_no_violation(49000029272);
}

// The larger side lacks a replica, and hears the smaller side's coordinator, which cannot hear it.
TEST(Progress, TheSideWithTheReplicasKeepsTheRoleInAOneWayPartition) {
  for (const std::uint64_t seed : {50261493, 50886348}) expect_no_violation(seed);
}

// No machine stops. The coordinator evicts the other side in many epochs, one just after another.
TEST(Progress, ACoordinatorIsNotReplacedForBeginningAnEpoch) {
  EXPECT_EQ(sim::Run(draw_scenario(50261493), false).finish().events["takeover"], 0);
}

// Neither side has every replica, though the record lists a holder of each on the smaller one.
TEST(Progress, AHolderWithAnEmptyDiskDoesNotDrawTheRoleToItsSide) { expect_no_violation(50575568); }

// Both replicas of two shards are lost, in a partition of two against two.
TEST(Progress, TheSearchForALostShardComesToAnEnd) {
  RunResult result = sim::Run(draw_scenario(30550901), false).finish();
  EXPECT_FALSE(result.violation) << result.violation->text;
  EXPECT_LE(result.events["takeover-with-votes"], 8);
}

TEST(Progress, MachinesThatAreOnlyAbsentDoNotDelayTheStartAnyFurther) {
  Scenario scenario = plain_job(2);
  scenario.settings.machines = 6;
  scenario.settings.timeouts.failure = 10s;
  scenario.faults = {{.kind = "clock-jump", .lasts = for_good}};
  expect_end_within(
      5min, scenario, [](const Record&, EventCounts&) {},
      [](World& world) {
        world.timeline.after(12s,
                             [&world] { EXPECT_TRUE(world.ledger.record()->view->started()); });
      });
}

}  // namespace
}  // namespace bw::sim
