// What the documents promise about one bad machine, beyond the end of the job that the checkers
// see.

#include <gtest/gtest.h>

#include "run.hpp"

namespace bw::sim {
namespace {

Scenario plain_job(std::size_t machines, Duration job_time) {
  Scenario scenario{
      .job = {.grid = {.blocks = 12}}, .declare = exchange_and_merge, .job_time = job_time};
  scenario.hardware.workers_by_machine.assign(machines, 2);
  scenario.settings.machines = machines;
  return scenario;
}

// Runs it under several seeds, and shows each end to `check`.
void run_seeds(Scenario scenario, const std::function<void(const Record&, RunResult&)>& check,
               std::uint64_t seeds = 12) {
  for (scenario.seed = 1; scenario.seed <= seeds; ++scenario.seed) {
    SCOPED_TRACE(scenario.seed);
    sim::Run run(scenario, false);
    RunResult outcome = run.finish();
    ASSERT_FALSE(outcome.violation) << outcome.violation->text;
    ASSERT_EQ(run.world().ledger.record()->outcome->kind, OutcomeKind::done);
    check(*run.world().ledger.record(), outcome);
  }
}

// Nothing can be committed or replayed, so each loss of blocks starts the whole job again.
TEST(BadMachine, OneThatFlapsCostsTwoRollbacksAtMost) {
  for (const std::size_t machine : {0, 2}) {
    Scenario scenario = plain_job(3, 20s);
    scenario.settings.recovery = Recovery::rollback;
    scenario.settings.save_bytes_per_second = 1e-3;
    scenario.faults = {{.kind = "flapping-machine", .wait = 1s, .machine = machine}};
    run_seeds(scenario,
              [](const Record& record, RunResult&) { EXPECT_LE(record.counters.recoveries, 2); });
  }
}

TEST(BadMachine, SeveralThatCrashOrCannotReadAtOnceBlameNoBlock) {
  for (const char* kind : {"crashing-machine", "unreadable-input"}) {
    Scenario scenario = plain_job(6, 1s);
    scenario.faults = {{.kind = kind, .machine = 0}, {.kind = kind, .machine = 3}};
    run_seeds(scenario, [](const Record&, RunResult&) {});
  }
}

Scenario eight_machines() {
  Scenario scenario = plain_job(8, 8s);
  scenario.declare = long_job;
  scenario.job.grid.blocks = 224;
  return scenario;
}

TEST(SlowMachine, OneOfEightAtAQuarterOfItsSpeedCostsAThirdAtMost) {
  for (const double save_bytes_per_second :
       {40e6, 1.0}) {  // commits are cheap, or out of the question
    for (const std::size_t machine : {0, 5}) {
      Scenario scenario = eight_machines();
      scenario.settings.save_bytes_per_second = save_bytes_per_second;
      const RunResult usual = sim::Run(scenario, false).finish();
      EXPECT_FALSE(usual.events.contains("move") || usual.events.contains("move-by-replay"));
      scenario.faults = {{.kind = "slow-processor", .machine = machine}};
      run_seeds(
          scenario,
          [&](const Record& record, RunResult& outcome) {
            EXPECT_LT(Seconds(outcome.took) / usual.took, 1.33);
            EXPECT_EQ(record.counters.recoveries, 0);
          },
          2);
    }
  }
}

TEST(SlowMachine, ADeathWhileItsBlocksAreReplayedDoesNoHarm) {
  Scenario scenario = eight_machines();
  scenario.job_time = 4s;
  scenario.job.grid.blocks = 32;
  scenario.settings.save_bytes_per_second = 1;
  scenario.faults = {
      {.kind = "slow-processor", .machine = 5},
      {.kind = "fail-silent", .wait = 1h, .trigger = "move-by-replay", .delay = 3ms}};
  run_seeds(scenario, [](const Record&, RunResult& outcome) {
    EXPECT_GT(outcome.events["move-by-replay"], 0);
  });
}

// Pauses one machine, for long enough to be evicted, at intervals of `period`.
void pause_again_and_again(Scenario& scenario, int times, Duration period) {
  for (int pause = 0; pause < times; ++pause) {
    scenario.faults.push_back(
        {.kind = "machine-pause", .wait = pause == 0 ? 1s : period, .machine = 2, .lasts = 2s});
  }
}

// Blocks can move only once their replay has caught up, which takes longer after the later pauses.
TEST(SilentMachine, GetsBlocksAgainAfterEachOfThreeMistakenEvictions) {
  struct Returns : Observer {
    explicit Returns(World& world) : world(world) { world.add_observer(*this); }
    void on_record(const Record* /*before*/, const Record& after) override {
      const std::optional<MachineId> id = after.view->find("m2");
      if (!id) return;
      const bool has_blocks = std::ranges::any_of(
          after.view->placement.ranges, [&](auto& range) { return range.worker.machine == id; });
      if (!has_blocks && after.view->member(*id).alive && !admitted_at) admitted_at = world.now();
      if (has_blocks && admitted_at) waits.push_back(world.now() - *std::exchange(admitted_at, {}));
    }
    World& world;
    std::optional<Time> admitted_at;
    std::vector<Duration> waits;
  };
  Scenario scenario = plain_job(4, 30s);
  scenario.declare = long_job;
  scenario.job.grid.blocks = 96;
  pause_again_and_again(scenario, 3, 5s);
  for (scenario.seed = 1; scenario.seed <= 3; ++scenario.seed) {
    sim::Run run(scenario, false);
    const Returns returns(run.world());
    const RunResult outcome = run.finish();
    ASSERT_FALSE(outcome.violation);
    EXPECT_FALSE(outcome.events.contains("quarantine"));
    ASSERT_EQ(returns.waits.size(), 3);
    EXPECT_LT(returns.waits.front(), 1s);
  }
}

// Nothing can be replayed, so each loss of blocks throws away all work since the last commit.
TEST(SilentMachine, OneThatKeepsFallingSilentCostsFourRollbacksAtMost) {
  Scenario scenario = plain_job(4, 20s);
  scenario.declare = long_job;
  scenario.settings.recovery = Recovery::rollback;
  pause_again_and_again(scenario, 30, 5s);
  run_seeds(
      scenario,
      [](const Record& record, RunResult& outcome) {
        EXPECT_LE(record.counters.recoveries, 4);
        EXPECT_GT(outcome.events["quarantine"], 0);
      },
      3);
}

TEST(FailureTimeout, DecidesWhenASilentMachineOrCoordinatorIsGivenUp) {
  struct Eviction : Observer {
    explicit Eviction(World& world) : world(world) { world.add_observer(*this); }
    void on_record(const Record* /*before*/, const Record& after) override {
      if (!at && after.counters.recoveries > 0) at = world.now();
    }
    World& world;
    std::optional<Time> at;
  };
  for (const Duration timeout : {250ms, 1500ms, 20000ms}) {
    for (const std::size_t machine : {0, 2}) {
      Scenario scenario = plain_job(4, 10s);
      scenario.settings.timeouts = {timeout};
      scenario.hardware.datagrams_lost_percent = 100;  // or idle survivors would not wait so long
      scenario.faults = {{.kind = "machine-pause", .wait = 1s, .machine = machine}};
      for (scenario.seed = 1; scenario.seed <= 10; ++scenario.seed) {
        sim::Run run(scenario, false);
        const Eviction eviction(run.world());
        ASSERT_FALSE(run.finish().violation);
        const Duration unheard = eviction.at.value() - 1s;
        EXPECT_GT(unheard, timeout - scenario.settings.timeouts.heartbeat() - 2 * Timeouts::tick);
        // A takeover also waits for the coordinator status to stall, and for the other machines to
        // be heard.
        EXPECT_LT(unheard, timeout + (machine == 0 ? 700ms : 100ms));
      }
    }
  }
}

// These seeds found waits that followed the failure timeout, though their causes do not.
TEST(FailureTimeout, DoesNotScaleTheWaitsForTheNetwork) {
  const std::map<std::uint64_t, const char*> seeds{
      {375001522, "a healthy member was evicted before it could reach a new coordinator"},
      {625010278, "a delayed heartbeat confirmed the report of a link to dead workers"}};
  for (const auto& [seed, bug] : seeds)
    EXPECT_FALSE(sim::Run(draw_scenario(seed), false).finish().violation) << bug;
}

// Each callback takes up to several minutes, and some take four times as long as others.
TEST(BadMachine, NoneIsSuspectedWhenEveryCallbackIsSlow) {
  run_seeds(plain_job(3, 30min),
            [](const Record& record, RunResult&) { EXPECT_EQ(record.counters.recoveries, 0); });
}

// The blocks of one machine take 100 s in each of several rounds, on whichever machine.
DeclaredJob job_with_slow_blocks(const JobShape& shape, Mischief& mischief) {
  Job<Tile> job(RunOptions{}, shape.grid);
  job.load([](const Block& block) { return Tile{.loud = block.id().value}; }, Rereadable{});
  job.repeat(5, [&] {
    job.each([&mischief](Tile&, const Block& block) {
      for (int i = 0; i < 4 && block.id().value / 4 == 1; ++i) mischief.linger();
    });
  });
  return {detail::plan_of(job)};
}

TEST(BadMachine, BlocksThatAreSlowEverywhereCostOneRecovery) {
  Scenario scenario = plain_job(3, 1s);
  scenario.declare = job_with_slow_blocks;
  // A fault that is not over keeps the checkers from setting a time limit, and allows the
  // eviction.
  scenario.faults = {{.kind = "clock-jump", .lasts = 2h}};
  run_seeds(scenario, [](const Record& record, RunResult& outcome) {
    EXPECT_EQ(record.counters.recoveries, 1);
    EXPECT_EQ(outcome.events["release"], 1);
    EXPECT_LT(outcome.took, 2 * 5 * 100s + 40s);  // no longer than where they were, two on a worker
  });
}

}  // namespace
}  // namespace bw::sim
