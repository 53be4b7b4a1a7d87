// Promises of the documents about times and choices, which no checker holds a random run to.

#include <gtest/gtest.h>

#include "known_issue.hpp"
#include "protocol/coordinator/capacity.hpp"
#include "run.hpp"

namespace bw::sim {
namespace {

constexpr std::uint32_t iterations = 200;

auto loader(const JobShape& shape) {
  return [bytes = shape.ballast_bytes](const Block& block) {
    return Tile{.loud = block.id().value, .ballast = std::vector<std::byte>(bytes)};
  };
}

Scenario one_block_each(std::size_t machines, Declare declare, Duration job_time) {
  Scenario scenario{.seed = 1,
                    .job = {.grid = {.blocks = static_cast<std::int64_t>(machines)}},
                    .declare = std::move(declare),
                    .job_time = job_time};
  scenario.hardware.workers_by_machine.assign(machines, 1);
  scenario.settings.machines = machines;
  return scenario;
}

// For a story that injects its own faults: the checkers then allow evictions, and set no time
// limit.
constexpr Duration long_after = 2h;
const Fault exemption{.kind = "clock-jump", .lasts = long_after};

const Record& finish(sim::Run& run) {
  const RunResult outcome = run.finish();
  EXPECT_FALSE(outcome.violation) << outcome.violation->text;
  EXPECT_LT(outcome.took, Time() + long_after);
  return *run.world().ledger.record();
}

struct CommitGaps : Observer {
  explicit CommitGaps(World& world) : world(world) { world.add_observer(*this); }

  void on_record(const Record* before, const Record& after) override {
    if (is_new_commit(before, after))
      gaps.push_back(world.now() - std::exchange(last, world.now()));
  }

  World& world;
  Time last{};
  std::vector<Duration> gaps;
};

std::vector<Duration> gaps_between_commits(double seconds_to_save, Duration job_time) {
  Scenario scenario = one_block_each(3, long_job, job_time);
  scenario.job.ballast_bytes = 10'000;
  scenario.settings.save_bytes_per_second = 10'000 / seconds_to_save;
  sim::Run run(scenario, false);
  CommitGaps commits(run.world());
  finish(run);
  return commits.gaps;
}

TEST(Promise, AutoSpendsAboutAFiftiethOfTheRunOnCommits) {
  for (const double seconds_to_save : {0.25, 0.9}) {  // dearer ones are taken once a minute
    const std::vector<Duration> gaps = gaps_between_commits(seconds_to_save, 200s);
    ASSERT_GE(gaps.size(), 3);
    EXPECT_GE(std::ranges::min(gaps), seconds_to_save * 50s);
    EXPECT_LE(std::ranges::max(gaps),
              seconds_to_save * 55s + 3s);  // and three iterations for the checkpoint
  }
}

TEST(Promise, AutoCommitsOnceAMinuteUnlessThatCostsATenthOfTheRun) {
  for (const int seconds_to_save : {1, 2, 4}) {
    const std::vector<Duration> gaps = gaps_between_commits(seconds_to_save, 20min);
    ASSERT_GE(gaps.size(), 15);
    EXPECT_LE(std::ranges::max(gaps), 1min) << seconds_to_save;
    EXPECT_GE(std::ranges::min(gaps), seconds_to_save * 9s) << seconds_to_save;
  }
  const std::vector<Duration> gaps = gaps_between_commits(20, 20min);
  ASSERT_GE(gaps.size(), 3);
  EXPECT_GE(std::ranges::min(gaps), 180s);
  EXPECT_LE(std::ranges::max(gaps), 200s + 15s);  // and two iterations for the checkpoint
}

// The job needs 20 s, and its commits are priced so that it would otherwise make none.
void expect_progress_under(const std::function<Machine&(World&, int nth)>& choose_victim) {
  Scenario scenario = one_block_each(3, long_job, 20s);
  scenario.job.ballast_bytes = 10'000;
  scenario.settings.save_bytes_per_second = 10'000;
  scenario.settings.recovery = Recovery::rollback;
  scenario.faults = {exemption};
  for (scenario.seed = 1; scenario.seed <= 5; ++scenario.seed) {
    sim::Run run(scenario, false);
    World& world = run.world();
    for (int nth = 1; nth <= 100; ++nth) {
      world.timeline.at(Time() + nth * 8s, nullptr, [&, nth] {
        Machine& victim = choose_victim(world, nth);
        victim.lose_power();
        world.timeline.after(100ms, [&victim] { victim.boot(); });
      });
    }
    EXPECT_LE(finish(run).counters.recoveries, 15) << "seed " << scenario.seed;
  }
}

TEST(Promise, AJobFinishesThoughAMachineRestartsEveryEightSeconds) {
  expect_progress_under([](World& world, int nth) -> Machine& { return world.machines[nth % 3]; });
}

TEST(Promise, AJobFinishesThoughItsCoordinatorRestartsEveryEightSeconds) {
  expect_progress_under([](World& world, int /*nth*/) -> Machine& {
    return world.machine_named(world.ledger.record()->view->coordinator.name);
  });
}

struct Succession : Observer {
  void on_record(const Record* before, const Record& after) override {
    if (before == nullptr || !successor.empty()) return;
    if (before->view->coordinator.name != after.view->coordinator.name)
      successor = after.view->coordinator.name;
  }

  std::string standby, successor;
};

// The coordinator dies, and the standby is paused for that long from the same moment.
Succession succession_after(Duration pause) {
  Scenario scenario = one_block_each(210, long_job, 10s);  // enough machines for a standby
  scenario.settings.timeouts = Timeouts::for_job(210);
  scenario.settings.save_bytes_per_second = 1e-3;  // with no commit, no loss can pause the job
  scenario.faults = {exemption};
  Succession seen;
  sim::Run run(scenario, false);
  World& world = run.world();
  world.add_observer(seen);
  world.timeline.at(Time() + 5s, nullptr, [&] {
    const Record& record = *world.ledger.record();
    seen.standby = record.view->member(find_standby(*record.view, record.health).value()).node.name;
    if (pause > 0s) world.timeline.after(pause, world.machine_named(seen.standby).pause());
    world.machine_named(record.view->coordinator.name).lose_power();
  });
  finish(run);
  EXPECT_FALSE(seen.successor.empty());
  return seen;
}

TEST(Promise, TheStandbyTakesTheCoordinatorsRole) {
  const Succession seen = succession_after(0s);
  EXPECT_EQ(seen.successor, seen.standby);
}

TEST(Promise, SoDoesAStandbyThatIsPausedForAMoment) {
  const Succession seen = succession_after(1s);
  known_issue("a-paused-standby-loses-the-role-to-the-next-in-line",
              [&] { EXPECT_EQ(seen.successor, seen.standby); });
}

TEST(Promise, AutoCommitsEveryTenMinutesWhateverItCosts) {
  const std::vector<Duration> gaps = gaps_between_commits(1000, 1h);
  ASSERT_GE(gaps.size(), 3);
  EXPECT_LE(std::ranges::max(gaps), 10min + 40s);  // and two iterations for the checkpoint
}

DeclaredJob unchanging_job(const JobShape& shape, Mischief& /*mischief*/) {
  Job<Tile> job(RunOptions{}, shape.grid);
  job.load(loader(shape), Rereadable{});
  job.repeat(iterations, [&] { job.each([](Tile&) {}); });
  return {detail::plan_of(job)};
}

// For each commit, on average.
std::uint64_t bytes_between_nodes(Declare declare, std::size_t state_bytes) {
  Scenario scenario = one_block_each(3, std::move(declare), 2s);
  scenario.hardware.weigh = true;
  scenario.job.ballast_bytes = state_bytes;
  scenario.settings.commit_every = 10;
  sim::Run run(scenario, false);
  const std::uint64_t commits = finish(run).counters.commits;
  std::uint64_t bytes = 0;
  for (Machine& machine : run.world().machines) bytes += machine.node()->traffic.bytes;
  return bytes / commits;
}

TEST(Promise, StateThatHasNotChangedIsNotSentAgain) {
  constexpr std::size_t state_bytes = 100'000;
  EXPECT_GT(bytes_between_nodes(long_job, state_bytes), 3 * state_bytes);
  EXPECT_LT(bytes_between_nodes(unchanging_job, state_bytes), state_bytes);
}

TEST(Promise, ThereIsNoBarrier) {
  struct Spread : Observer {
    void on_call(const WorkerProcess& /*worker*/, const Call& call) override {
      furthest = std::max(furthest, call.block.round().value);
      widest = std::max(widest, furthest - call.block.round().value);
    }
    std::uint64_t furthest = 0;
    std::uint64_t widest = 0;
  } spread;

  sim::Run run(one_block_each(16, long_job, 2s), false);
  run.world().add_observer(spread);
  EXPECT_EQ(finish(run).counters.recoveries, 0);
  EXPECT_GT(spread.widest, 1);
}

// Once every connection is made, each machine's link holds what comes in for 9.9 s.
TEST(Promise, AJobFinishesWithRoundTripsOfNearly20Seconds) {
  Scenario scenario = one_block_each(4, long_job, 20s);
  scenario.faults = {exemption};
  for (scenario.seed = 1; scenario.seed <= 10; ++scenario.seed) {
    scenario.settings.commit_every = scenario.seed % 2 * 10;
    sim::Run run(scenario, false);
    World& world = run.world();
    world.timeline.at(Time() + 3s, nullptr, [&] {
      for (Machine& machine : world.machines) machine.queue = 9900ms;
    });
    const Record& record = finish(run);
    ASSERT_TRUE(record.outcome) << "seed " << scenario.seed;
    EXPECT_EQ(record.outcome->kind, OutcomeKind::done);
    EXPECT_GT(record.view->count_alive(), 1) << "seed " << scenario.seed;
  }
}

TEST(Promise, OfTwoHalvesTheCoordinatorsGoesOn) {
  Scenario scenario = one_block_each(4, long_job, 20s);
  scenario.faults = {exemption};
  for (scenario.seed = 1; scenario.seed <= 20; ++scenario.seed) {
    sim::Run run(scenario, false);
    World& world = run.world();
    std::string first;
    Action heal;
    world.timeline.at(Time() + 3s, nullptr, [&] {
      first = world.ledger.record()->view->coordinator.name;
      heal = world.network.partition([](const Process& from, const Machine& to, const Process*) {
        return from.machine.index / 2 != to.index / 2;
      });
    });
    const View& view = *finish(run).view;
    EXPECT_EQ(view.coordinator.name, first) << "seed " << scenario.seed;
    EXPECT_EQ(view.count_alive(), 2);
  }
}

// In the order of their names, so that a rack's replicas are outside it.
TEST(Promise, AMachinesCopiesGoToAFewMachinesFarFromIt) {
  constexpr int machines = 32;
  struct Partners : Observer {
    void on_record(const Record* before, const Record& after) override {
      if (!is_new_commit(before, after)) return;
      for (const Shard& shard : after.commit->shards) {
        for (const MachineId one : shard.holders) {
          for (const MachineId other : shard.holders) {
            if (one != other) of[one.value].insert(other.value);
          }
        }
      }
    }
    std::map<int, std::set<int>> of;
  } partners;

  Scenario scenario = one_block_each(machines, exchange_and_merge, 1s);
  scenario.job.grid.blocks = 8 * machines;
  scenario.settings.commit_every = 1;
  sim::Run run(scenario, false);
  run.world().add_observer(partners);
  finish(run);
  ASSERT_EQ(partners.of.size(), machines);
  for (const auto& [one, others] : partners.of) {
    EXPECT_LE(others.size(), 8);
    for (const int other : others) {
      EXPECT_GE(std::min(std::abs(one - other), machines - std::abs(one - other)), machines / 8);
    }
  }
}

// The simulator takes any refusal for a violation, and ends the run there.
TEST(Promise, AJobRefusesALedgerThatHasGoneBackInTime) {
  Scenario scenario = one_block_each(3, long_job, 20s);
  scenario.settings.commit_every = 5;
  sim::Run run(scenario, false);
  World& world = run.world();
  world.timeline.at(Time() + 3s, nullptr, [&] {
    world.timeline.after(3s, [&, old = world.ledger.entry()] { world.ledger.go_back_to(old); });
  });
  const RunResult outcome = run.finish();
  ASSERT_TRUE(outcome.violation);
  EXPECT_NE(outcome.violation->text.find("the ledger has gone back"), std::string::npos)
      << outcome.violation->text;
}

// As when machines that had missed the newer records have written to it.
TEST(Promise, AJobRefusesALedgerThatHasGoneBackUnderAHigherVersion) {
  Scenario scenario = one_block_each(3, long_job, 20s);
  scenario.settings.commit_every = 5;
  sim::Run run(scenario, false);
  World& world = run.world();
  world.timeline.at(Time() + 3s, nullptr, [&] {
    world.timeline.after(3s, [&, old = world.ledger.entry()]() mutable {
      Record record = decode_record(old.record);
      record.version = old.version = world.ledger.entry().version + 10;
      old.record = to_bytes(record);
      world.ledger.go_back_to(old);
    });
  });
  const RunResult outcome = run.finish();
  ASSERT_TRUE(outcome.violation);
  EXPECT_NE(outcome.violation->text.find("the ledger has gone back"), std::string::npos)
      << outcome.violation->text;
}

// No process that knew of the commits is left, so only the disks can tell.
TEST(Promise, AResumeRefusesALedgerThatHasGoneBack) {
  Scenario scenario = one_block_each(3, long_job, 20s);
  scenario.settings.commit_every = 5;
  sim::Run run(scenario, false);
  World& world = run.world();
  world.timeline.at(Time() + 3s, nullptr, [&] {
    world.timeline.after(3s, [&, old = world.ledger.entry()] {
      for (Machine& machine : world.machines) machine.lose_power();
      world.ledger.go_back_to(old);
      for (Machine& machine : world.machines) machine.boot();
    });
  });
  const RunResult outcome = run.finish();
  ASSERT_TRUE(outcome.violation);
  EXPECT_NE(outcome.violation->text.find("the ledger has gone back"), std::string::npos)
      << outcome.violation->text;
}

TEST(Promise, AfterEverythingStoppedAMachineThatIsLateIsWaitedFor) {
  Scenario scenario = one_block_each(3, long_job, 20s);
  scenario.faults = {exemption};
  sim::Run run(scenario, false);
  World& world = run.world();
  world.timeline.at(Time() + 3s, nullptr, [&] {
    for (Machine& machine : world.machines) {
      machine.lose_power();
      world.timeline.after(machine.index == 2 ? 8s : 1s, [&machine] { machine.boot(); });
    }
  });
  world.timeline.at(Time() + 10s, nullptr,
                    [&] { EXPECT_EQ(world.ledger.record()->counters.recoveries, 0); });
  EXPECT_EQ(finish(run).counters.recoveries, 1);
}

}  // namespace
}  // namespace bw::sim
