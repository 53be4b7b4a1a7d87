// Situations that random scenarios reach too seldom, most of which once showed a bug
// (journal/simulator.md). Each runs under many seeds, with every checker on.

#include <gtest/gtest.h>

#include "campaign.hpp"
#include "run.hpp"

namespace bw::sim {
namespace {

Scenario plain_job(std::size_t machines, std::int64_t blocks) {
  Scenario scenario{.job = {.grid = {.blocks = blocks}}, .declare = exchange_and_merge};
  scenario.hardware.workers_by_machine.assign(machines, 1);
  scenario.settings.machines = machines;
  return scenario;
}

// The input is committed at the start, and nothing after it.
Scenario job_with_one_commit(std::size_t machines, std::int64_t blocks) {
  Scenario scenario = plain_job(machines, blocks);
  scenario.job.rereadable = false;
  scenario.job_time = 4s;
  scenario.settings.save_bytes_per_second = 1e-3;
  return scenario;
}

// How many of the runs reached each event.
EventCounts run_seeds(Scenario scenario, std::uint64_t seeds) {
  EventCounts reached;
  for (scenario.seed = 1; scenario.seed <= seeds; ++scenario.seed) {
    scenario.job.seed = scenario.seed;
    const RunResult outcome = Run(scenario, false).finish();
    for (const auto& [event, count] : outcome.events) ++reached[event];
    if (!outcome.violation) continue;
    ADD_FAILURE() << "seed " << scenario.seed << ": " << outcome.violation->text;
    break;
  }
  return reached;
}

DeclaredJob unchanging_job(const JobShape& shape, Mischief& /*mischief*/) {
  Job<Tile> job(RunOptions{}, shape.grid);
  const auto load = [seed = shape.seed](const Block& block) {
    return Tile{.loud = mix(seed, block.id().value)};
  };
  job.load(load, Rereadable{});
  job.repeat(15, [&] { job.each([](Tile&) {}); });
  return {detail::plan_of(job)};
}

TEST(Story, ACommitOfUnchangedBlocksLandsBeforeTheirOwnDiskAnswers) {
  Scenario scenario = plain_job(5, 5);
  scenario.declare = unchanging_job;
  scenario.job_time = 200s;
  scenario.faults = {{.kind = "slow-disk", .wait = 2s, .machine = 1}};
  scenario.settings.commit_every = 3;
  EXPECT_EQ(run_seeds(scenario, 20)["replica-damaged"], 0);
}

// journal/blocked-worker.md
TEST(Story, AWorkerDeadlocksAsTheJobResumesAfterEveryMachineWasKilled) {
  Scenario scenario = job_with_one_commit(3, 12);
  scenario.faults = {{.kind = "fail-stop", .wait = 1s, .machine = 1, .lasts = 100ms},
                     {.kind = "fail-stop", .machine = 2, .lasts = 100ms},
                     {.kind = "empty-disk", .machine = 0, .lasts = 150ms},
                     {.kind = "worker-deadlock", .wait = 101ms, .machine = 1, .lasts = 0s}};
  EXPECT_EQ(run_seeds(scenario, 20)["worker-blocked"], 20);
}

TEST(Story, TwoDamagedCopiesRepairEachOther) {
  Scenario scenario = job_with_one_commit(2, 8);
  scenario.hardware.fixed_ports = false;
  scenario.faults = {{.kind = "corrupt-disk", .wait = 1s, .machine = 0, .lasts = 1s},
                     {.kind = "corrupt-disk", .machine = 1, .lasts = 1s}};
  EventCounts reached = run_seeds(scenario, 300);
  EXPECT_GT(reached["unpause"], reached["operator:start-over"]);
}

TEST(Story, DamageToAnOldCopyDoesNotEvictItsMachine) {
  Scenario scenario = job_with_one_commit(3, 6);
  scenario.settings.recovery = Recovery::rollback;
  scenario.faults = {{.kind = "disk-rot", .wait = 1s, .machine = 1, .lasts = 0s},
                     {.kind = "worker-crash", .machine = 0, .lasts = 0s}};
  EventCounts reached = run_seeds(scenario, 100);
  EXPECT_GT(reached["replica-damaged"], 0);
  EXPECT_EQ(reached["rejoin"], 0);
}

TEST(Story, ACoordinatorThatLosesOnlyTheLedgerIsReplaced) {
  Scenario scenario = plain_job(3, 6);
  scenario.faults = {{.kind = "ledger-partition", .wait = 100ms, .aim = Aim::coordinator}};
  EventCounts reached = run_seeds(scenario, 20);
  EXPECT_GE(reached["takeover"] + reached["takeover-with-votes"], 20);
}

// The first eviction may come before any packet has shown how slow the link is.
TEST(Story, ALinkThatStaysCongestedCostsOneRecoveryAtMost) {
  for (const Aim aim : {Aim::coordinator, Aim::anyone}) {
    Scenario scenario = plain_job(4, 8);
    scenario.faults = {{.kind = "congested-link", .wait = 100ms, .aim = aim, .lasts = 1h}};
    int undisturbed = 0;
    for (scenario.seed = 1; scenario.seed <= 40; ++scenario.seed) {
      sim::Run run(scenario, false);
      EXPECT_FALSE(run.finish().violation) << "seed " << scenario.seed;
      const std::uint64_t recoveries = run.world().ledger.record()->counters.recoveries;
      EXPECT_LE(recoveries, 1) << "seed " << scenario.seed;
      undisturbed += recoveries == 0 ? 1 : 0;
    }
    EXPECT_GE(undisturbed, 20);
  }
}

TEST(Story, TheOnlyTwoDisksThatWorkArePartitionedFromEachOther) {
  Scenario scenario = plain_job(3, 6);
  scenario.settings.commit_every = 1;
  scenario.faults = {{.kind = "full-disk", .wait = 100ms, .machine = 0},
                     {.kind = "pair-partition", .machine = 1}};
  EXPECT_GT(run_seeds(scenario, 20)["transfer-timeout"], 0);
}

// A first run shows when the result would be left with one replica. In a second, the partition
// heals just before the last try, when the machine behind it has been given up on.
TEST(Story, APartitionHealsBeforeTheLastTryForASecondCopy) {
  Scenario scenario = plain_job(3, 6);
  int given_up = 0;
  for (scenario.seed = 1; scenario.seed <= 20; ++scenario.seed) {
    scenario.faults = {{.kind = "full-disk", .wait = 100ms, .machine = 0},
                       {.kind = "pair-partition", .machine = 1}};
    sim::Run lasting(scenario, false);
    ASSERT_FALSE(lasting.finish().violation) << "seed " << scenario.seed;
    const LedgerService& ledger = lasting.world().ledger;
    if (ledger.record()->outcome->log.holders.size() == 2) continue;
    ++given_up;
    scenario.faults.back().lasts = ledger.record_sent_at() - Time() - 100ms - 2s;
    sim::Run healed(scenario, false);
    EXPECT_FALSE(healed.finish().violation) << "seed " << scenario.seed;
    EXPECT_EQ(healed.world().ledger.record()->outcome->log.holders.size(), 2);
  }
  EXPECT_GT(given_up, 0);
}

TEST(Story, CopiesGoAroundAPartitionThatHasCostARecoveryOnce) {
  Scenario scenario = plain_job(4, 4);
  scenario.declare = unchanging_job;
  scenario.job_time = 300s;
  scenario.settings.commit_every = 3;
  scenario.faults = {{.kind = "pair-partition", .wait = 100ms, .machine = 1}};
  for (scenario.seed = 1; scenario.seed <= 12; ++scenario.seed) {
    sim::Run run(scenario, false);
    EXPECT_FALSE(run.finish().violation) << "seed " << scenario.seed;
    EXPECT_LE(run.world().ledger.record()->counters.recoveries, 1) << "seed " << scenario.seed;
  }
}

TEST(Story, ACoordinatorPartitionedFromBothHoldersGivesWayToOneThatReachesThem) {
  struct : Observer {
    void on_stuck(const CoordinatorStatus& /*status*/) override {
      ADD_FAILURE() << "it stays paused";
    }
  } impatient;
  Scenario scenario = job_with_one_commit(4, 8);
  scenario.faults = {{.kind = "pair-partition", .wait = 1s, .aim = Aim::coordinator},
                     {.kind = "pair-partition", .aim = Aim::coordinator}};
  int pauses = 0;
  for (scenario.seed = 1; scenario.seed <= 100 && !HasFailure(); ++scenario.seed) {
    sim::Run run(scenario, false);
    run.world().add_observer(impatient);
    const RunResult outcome = run.finish();
    EXPECT_FALSE(outcome.violation) << "seed " << scenario.seed;
    pauses += outcome.events.contains("pause") ? 1 : 0;
  }
  EXPECT_GT(pauses, 0);
}

std::size_t holders_of_result(Run& run) {
  return run.world().ledger.record()->outcome->log.holders.size();
}

// One machine's disk is full. Another keeps losing its workers, until it is kept out of the job for
// longer than the job has left to run.
TEST(Story, AMachineThatWasGivenUpOnStillTakesTheResult) {
  Scenario scenario = plain_job(3, 9);
  scenario.faults = {{.kind = "full-disk", .machine = 2}};
  const Fault loss{.kind = "worker-crash",
                   .wait = 1h,
                   .trigger = "record:epoch",
                   .delay = 50ms,
                   .machine = 1,
                   .lasts = 0s};
  scenario.faults.insert(scenario.faults.end(), 9, loss);
  for (scenario.seed = 1; scenario.seed <= 20; ++scenario.seed) {
    scenario.job_time = scenario.seed * 400ms;
    sim::Run run(scenario, false);
    EXPECT_FALSE(run.finish().violation) << "seed " << scenario.seed;
    EXPECT_EQ(holders_of_result(run), 2) << "seed " << scenario.seed;
  }
}

// A full disk is freed while its machine is paused, and that machine wakes during the last try.
TEST(Story, ADiskThatWasFreedDuringAPauseTakesTheResult) {
  Scenario scenario = plain_job(2, 8);
  scenario.job_time = 200ms;
  scenario.faults = {{.kind = "full-disk", .machine = 1, .lasts = 1500ms},
                     {.kind = "machine-pause",
                      .wait = 1h,
                      .trigger = "store-failing",
                      .delay = 300ms,
                      .machine = 1,
                      .lasts = 1400ms}};
  for (scenario.seed = 1; scenario.seed <= 20; ++scenario.seed) {
    sim::Run run(scenario, false);
    const RunResult outcome = run.finish();
    EXPECT_FALSE(outcome.violation) << "seed " << scenario.seed;
    EXPECT_TRUE(outcome.events.contains("fault:machine-pause")) << "seed " << scenario.seed;
    EXPECT_EQ(holders_of_result(run), 2) << "seed " << scenario.seed;
  }
}

// A first run shows when a result with one replica is proposed beside a full disk. In a second, the
// ledger fails and the disk is freed at that moment, and some proposals land long after.
TEST(Story, AnOutcomeLandsLate) {
  struct Watcher : Observer {
    explicit Watcher(World& world) : world(world) { world.add_observer(*this); }
    void on_record(const Record* before, const Record& after) override {
      if (after.outcome && !before->outcome) late_by = world.now() - world.ledger.record_sent_at();
    }
    World& world;
    Duration late_by{};
  };
  Scenario scenario = plain_job(2, 8);
  int late_with_one_holder = 0;
  for (scenario.seed = 1; scenario.seed <= 20; ++scenario.seed) {
    scenario.faults = {{.kind = "full-disk", .machine = 1}};
    sim::Run lasting(scenario, false);
    ASSERT_FALSE(lasting.finish().violation) << "seed " << scenario.seed;
    const Duration proposed = lasting.world().ledger.record_sent_at() - Time();
    scenario.faults.front().lasts = proposed;
    scenario.faults.push_back({.kind = "ledger-down", .wait = proposed, .machine = 0, .lasts = 7s});
    sim::Run run(scenario, false);
    Watcher watcher(run.world());
    EXPECT_FALSE(run.finish().violation) << "seed " << scenario.seed;
    late_with_one_holder += watcher.late_by > 4s && holders_of_result(run) == 1 ? 1 : 0;
  }
  EXPECT_GT(late_with_one_holder, 0);
}

// One holder dies, and the other's replica rots. A later checkpoint writes the same states again,
// which makes that replica whole. It takes four faults, so this is the scenario that found it.
// Any change of the protocol shifts the timing of its own seed, so it is run with others too.
TEST(Story, ALaterCheckpointRepairsADamagedReplica) {
  const Scenario scenario = draw_scenario(167108);
  EXPECT_FALSE(sim::Run(scenario, false).finish().violation);
  EXPECT_GT(run_seeds(scenario, 200)["replica-damaged"], 0);
}

void expect_no_violation(std::uint64_t seed) {
  const RunResult outcome = sim::Run(draw_scenario(seed), false).finish();
  EXPECT_FALSE(outcome.violation) << "seed " << seed << ": " << outcome.violation->text;
}

// In both, a disk loses a piece, and the next generation begins while that disk is being probed.
TEST(Story, ADiskThatHasLostAPieceStillTakesTheResult) {
  for (const std::uint64_t seed : {30380755, 30425011}) expect_no_violation(seed);
}

// One holder of the commit dies, and the other is wiped, so no recovery can make its pieces again.
TEST(Story, ASecondHolderGetsThePiecesThatTheirMakerHasLost) { expect_no_violation(30163651); }

// The root's roll decides, through a merge, which of two exchanges follows.
DeclaredJob forked_job(const JobShape& shape, Mischief& mischief) {
  Job<Tile> job(RunOptions{}, shape.grid);
  const std::uint32_t count = job.decomposition().block_count();
  job.load([](const Block&) { return Tile{}; }, Rereadable{});
  job.each([&](Tile& tile, const Block& block) {
    if (block.id() == BlockId(0)) tile.rolls.push_back(mischief.roll(block.id(), 0));
  });
  const auto rolls = job.merge(
      [](Tile& tile, const Block& block) {
        return Rolls{{block.id(), tile.rolls}};
      },
      [](Rolls& earlier, Rolls later) { earlier.merge(later); });
  const auto read = [rolls](const PlanContext& now) { return now.get(rolls).at(BlockId(0)).at(0); };
  for (const std::uint32_t way : {0, 1}) {
    const Links ring(count, [=](BlockId block) {
      return std::vector{BlockId((block.value + 1 + way) % count)};
    });
    job.when([=](const PlanContext& now) { return read(now) == way; },
             [&] {
               job.repeat(6, [&] {
                 job.exchange<int>(
                     ring, [](Tile&, Outbox<int>&) {}, [](Tile&, Inbox<int>&) {});
               });
             });
  }
  return {detail::plan_of(job), {{rolls.index, read}}, rolls};
}

TEST(Story, AReplayTakesAnotherWayThroughThePlan) {
  Scenario scenario = plain_job(3, 6);
  scenario.declare = forked_job;
  scenario.job.flaw = Flaw::rolls_dice;
  scenario.job_time = 200ms;
  scenario.faults = {
      {.kind = "worker-crash", .wait = 1h, .round = Round(7), .machine = 0, .lasts = 0s}};
  EXPECT_GT(run_seeds(scenario, 200)["rollback"], 0);
}

// Disks and links are slow enough for a fault to land while the chunks are under way.
Scenario job_that_gathers(std::size_t machines, std::int64_t blocks) {
  Scenario scenario = plain_job(machines, blocks);
  scenario.job.gathers = true;
  scenario.settings.save_bytes_per_second = 1e-3;
  scenario.hardware.latency = scenario.hardware.disk_latency = 10ms;
  return scenario;
}

TEST(Story, AnyMachineDiesAtAnyMomentOfTheGathering) {
  Scenario scenario = job_that_gathers(6, 24);
  for (std::size_t machine = 0; machine < 6; ++machine) {
    EventCounts reached;
    for (Duration delay = 0ms; delay < 400ms; delay += 10ms) {
      scenario.faults = {{.kind = "fail-silent",
                          .wait = 1h,
                          .trigger = "call:gather",
                          .delay = delay,
                          .machine = machine}};
      for (const auto& [event, count] : run_seeds(scenario, 3)) reached[event] += count;
    }
    EXPECT_GT(reached["replay"], 0) << "m" << machine;
    EXPECT_LT(reached["replay"], reached["fault:fail-silent"]) << "m" << machine;
    EXPECT_EQ(reached["rollback"], 0) << "m" << machine;
  }
}

DeclaredJob job_with_one_chunk(const JobShape& shape, Mischief& /*mischief*/) {
  Job<Tile> job(RunOptions{}, shape.grid);
  job.load([](const Block&) { return Tile{}; }, Rereadable{});
  job.gather(
      [](Tile&, const Block& block) { return std::vector<int>(block.id().value == 0 ? 1 : 0); });
  return {detail::plan_of(job)};
}

void expect_replays_if_a_holder_dies(std::size_t machines, int most_in_each_run) {
  Scenario scenario = job_that_gathers(machines, 4 * machines);
  scenario.declare = job_with_one_chunk;
  for (std::size_t machine = 2; machine < machines; ++machine) {
    scenario.faults = {
        {.kind = "fail-silent", .wait = 1h, .trigger = "result-made", .machine = machine}};
    EventCounts reached = run_seeds(scenario, 10);
    EXPECT_EQ(reached["fault:fail-silent"], 10);
    EXPECT_LE(reached["replay"], 10 * most_in_each_run) << "m" << machine;
    EXPECT_EQ(reached["rollback"], 0) << "m" << machine;
  }
}

TEST(Story, TheSpareMakesUpForAHolderThatDiesAsItFetches) {
  expect_replays_if_a_holder_dies(16, 0);
}

TEST(Story, WithoutASpareAHolderThatDiesAsItFetchesCostsOneReplay) {
  expect_replays_if_a_holder_dies(6, 1);
}

TEST(Story, ChunksThatWereFetchedOutlastAReplay) {
  struct : Observer {
    void on_discard(const Machine& machine, Hash blob) override {
      if (fetched.contains({machine.index, blob}))
        ADD_FAILURE() << machine.name << " let a chunk go";
    }
    // What m0, the root's machine, has in common with m1 is chunks: nothing is committed.
    void on_event(std::string_view event, Machine* /*machine*/) override {
      if (event != "replay") return;
      const auto& ours = world->machines[0].disk.contents();
      for (const auto& [blob, content] : world->machines[1].disk.contents()) {
        if (ours.contains(blob)) fetched.emplace(0, blob);
      }
    }
    World* world = nullptr;
    std::set<std::pair<std::size_t, Hash>> fetched;
  } watcher;
  Scenario scenario = job_that_gathers(4, 32);
  scenario.faults = {{.kind = "fail-silent", .wait = 1h, .trigger = "result-made", .machine = 2}};
  std::size_t fetched = 0;
  for (scenario.seed = 1; scenario.seed <= 20; ++scenario.seed) {
    sim::Run run(scenario, false);
    watcher.world = &run.world();
    watcher.fetched.clear();
    run.world().add_observer(watcher);
    EXPECT_FALSE(run.finish().violation) << "seed " << scenario.seed;
    fetched += watcher.fetched.size();
  }
  EXPECT_GT(fetched, 0);
}

// More machines and more bytes than one holder fetches from at once.
TEST(Story, ALargeListIsGatheredAFewChunksAtATime) {
  Scenario many = job_that_gathers(48, 192);
  many.faults = {
      {.kind = "fail-silent", .wait = 1h, .trigger = "result-made", .aim = Aim::coordinator}};
  EXPECT_EQ(run_seeds(many, 3)["fault:fail-silent"], 3);
  Scenario large = job_that_gathers(6, 24);
  large.job.ballast_bytes = 3 << 20;
  EXPECT_EQ(run_seeds(large, 1)["result-made"], 1);
}

// More than a worker may have unwritten, and more than a transfer may have under way.
TEST(Story, LargeStatesWaitForTheDisk) {
  Scenario scenario = plain_job(2, 24);
  scenario.job.ballast_bytes = 1 << 20;
  scenario.settings.commit_every = 2;
  scenario.faults = {
      {.kind = "fail-silent", .wait = 1h, .trigger = "commit", .delay = 20ms, .lasts = 3s}};
  EXPECT_EQ(run_seeds(scenario, 3)["call:restore"], 3);
}

TEST(Story, ACoordinatorThatKeepsRestartingLosesTheRole) {
  EXPECT_FALSE(run_seed(80562526449, /*tracing=*/false).violation.has_value());
}

// Each failed once. Those that showed a bug of the protocol also have a scripted story.
TEST(Story, SeedsWithDiskTroubleCongestionOrReservesPass) {
  for (const std::uint64_t seed : std::initializer_list<std::uint64_t>{
           55007106037, 35945707864, 75945701279, 55008204148, 259304575,   46134302232,
           95759302276, 45949006983, 5761505836,  5886503125,  75011503040, 75949003253,
           45950104484, 75012602032, 35951203004, 85014803344, 5077306092,  35953402182,
           49015905971, 90015900884, 35954502618, 45017006104, 81707927,    45957800464})
    EXPECT_FALSE(run_seed(seed, /*tracing=*/false).violation.has_value()) << seed;
}

TEST(Story, TheResultDoesNotWaitForAPausedMachineWithAFullDisk) {
  EXPECT_FALSE(run_seed(75750002237, /*tracing=*/false).violation.has_value());
}

TEST(Story, AWindowIsNotLostWithAMachineThatHadNoBlockOfIt) {
  EXPECT_FALSE(run_seed(75000012473, /*tracing=*/false).violation.has_value());
}

TEST(Story, AnOutputIsReplicatedAgainBeforeItsDeadHolderIsEvicted) {
  for (const std::uint64_t seed : {65000201677, 75000014937})
    EXPECT_FALSE(run_seed(seed, /*tracing=*/false).violation.has_value()) << seed;
}

TEST(Story, AHolderThatRestartsOutOfReachDoesNotEndAPause) {
  EXPECT_FALSE(run_seed(95937701752, /*tracing=*/false).violation.has_value());
}

TEST(Story, AFailingCallbackIsNotTriedInAnotherLaunch) {
  EXPECT_FALSE(run_seed(85000023356, /*tracing=*/false).violation.has_value());
}

TEST(Story, ACommitIsReplicatedWhileTheJobWaitsForTheWord) {
  Scenario scenario = job_with_one_commit(2, 8);
  scenario.hardware.draws_tickets = true;
  scenario.faults = {{.kind = "empty-disk", .wait = 2s, .machine = 1, .lasts = 3s},
                     {.kind = "fail-silent", .wait = 10ms, .machine = 0, .lasts = 2s}};
  EventCounts reached = run_seeds(scenario, 10);
  EXPECT_EQ(reached["check:replicas-after-calm"], 10);
  EXPECT_EQ(reached["operator:unchanged"], 10);
  EXPECT_FALSE(run_seed(95750000422, /*tracing=*/false).violation.has_value());
}

TEST(Story, AJobIsNotPausedForRoomWhileTheMemberWithRoomHasABlockedWorker) {
  Scenario scenario = plain_job(3, 1);
  scenario.job_time = 4s;
  scenario.faults = {{.kind = "full-disk", .wait = 300ms, .machine = 1},
                     {.kind = "worker-deadlock", .machine = 2, .lasts = 0s},
                     {.kind = "fail-stop", .wait = 100ms, .machine = 0}};
  EventCounts reached = run_seeds(scenario, 5);
  EXPECT_EQ(reached["store-failing"], 5);
  EXPECT_EQ(reached["worker-blocked"], 5);
  EXPECT_EQ(reached["no-room"], 0);
}

TEST(Story, AReplicaIsMadeAgainAfterTwoDiskFaults) {
  EXPECT_FALSE(run_seed(70777941, /*tracing=*/false).violation.has_value());
}

}  // namespace
}  // namespace bw::sim
