// How soon a silent machine is evicted, and that a healthy one is not
// (journal/failure-detection.md).

#include <gtest/gtest.h>

#include "run.hpp"

namespace bw::sim {
namespace {

constexpr Time struck_at = 10s;

// Neighbors exchange in every iteration, so that all soon wait for a machine that has died.
Scenario short_iterations(std::size_t machines) {
  Scenario scenario{.job = {.grid = {.blocks = static_cast<std::int64_t>(machines)}},
                    .declare = long_job,
                    .job_time = 2s};
  scenario.hardware.workers_by_machine.assign(machines, 1);
  scenario.settings.machines = machines;
  for (std::size_t index = 0; index < machines; ++index)
    scenario.late[index] = struck_at - 2s + index * 1ms;
  scenario.settings.save_bytes_per_second = 1e-3;  // With no commit, no loss can pause the job.
  // The stories inject their own faults. This one makes the checkers allow for that.
  scenario.faults = {{.kind = "clock-jump", .lasts = 2h}};
  return scenario;
}

struct Ending {
  Duration to_recovery{};  // from the fault; zero if there was none
  Duration to_takeover{};
  std::uint64_t datagrams = 0;  // of the last machine, in the second before the fault
  std::set<std::size_t> evicted;
  std::uint64_t recoveries = 0;
  std::uint64_t takeovers = 0;
};

void check_seeds(Scenario scenario, const std::function<void(World&)>& strike,
                 const std::function<void(const Ending&)>& check, std::uint64_t seeds = 10) {
  struct Watcher : Observer {
    void on_record(const Record* before, const Record& after) override {
      if (before == nullptr) return;
      for (const Member& member : before->view->members) {
        if (member.alive && !after.view->find_alive(member.worker_group.incarnation))
          ending.evicted.insert(world->machine_named(member.node.name).index);
      }
      if (after.counters.recoveries > std::exchange(ending.recoveries, after.counters.recoveries))
        ending.to_recovery = world->now() - struck_at;
      if (before->view->coordinator.instance == after.view->coordinator.instance) return;
      ending.to_takeover = world->now() - struck_at;
      ++ending.takeovers;
    }
    World* world = nullptr;
    Ending ending;
  };
  for (scenario.seed = 1; scenario.seed <= seeds; ++scenario.seed) {
    SCOPED_TRACE(scenario.seed);
    sim::Run run(scenario, false);
    Watcher watcher;
    watcher.world = &run.world();
    run.world().add_observer(watcher);
    World& world = run.world();
    world.timeline.at(struck_at - 1s, nullptr, [&] { world.machines.back().node()->traffic = {}; });
    world.timeline.at(struck_at, nullptr, [&] {
      watcher.ending.datagrams = world.machines.back().node()->traffic.datagrams;
      strike(world);
    });
    const RunResult outcome = run.finish();
    ASSERT_FALSE(outcome.violation) << outcome.violation->text;
    ASSERT_GT(outcome.took, struck_at);
    ASSERT_LT(outcome.took, 1h);
    check(watcher.ending);
  }
}

auto death_of(std::set<std::size_t> victims) {
  return [=](World& world) {
    for (const std::size_t victim : victims) world.machines[victim].lose_power();
  };
}

auto evicts(std::set<std::size_t> victims, Duration earliest, Duration latest) {
  return [=](const Ending& ending) {
    EXPECT_EQ(ending.evicted, victims);
    EXPECT_EQ(ending.recoveries, 1);
    EXPECT_GE(ending.to_recovery / 1ms, earliest / 1ms);
    EXPECT_LE(ending.to_recovery / 1ms, latest / 1ms);
  };
}

void changes_nothing(const Ending& ending) {
  EXPECT_EQ(ending.evicted, std::set<std::size_t>());
  EXPECT_EQ(ending.takeovers, 0);
}

TEST(Detection, IdleSurvivorsDoNotSitOutTheFailureTimeout) {
  check_seeds(short_iterations(8), death_of({5}), evicts({5}, 150ms, 350ms));
  check_seeds(short_iterations(8), death_of({0}), evicts({0}, 150ms, 500ms));
}

TEST(Detection, WhatIsAddedToTheFailureTimeoutIsAddedToThatWaitToo) {
  Scenario scenario = short_iterations(8);
  scenario.settings.timeouts = {Timeouts::default_failure + 10s};
  const auto pause = [](World& world) { world.timeline.after(20s, world.machines[5].pause()); };
  check_seeds(scenario, pause, evicts({5}, 10s + 150ms, 10s + 350ms));
}

DeclaredJob independent_blocks(const JobShape& shape, Mischief& /*mischief*/) {
  Job<Tile> job(RunOptions{}, shape.grid);
  job.load([](const Block&) { return Tile{}; }, Rereadable{});
  job.repeat(20, [&] { job.each([](Tile&) {}); });
  return {detail::plan_of(job)};
}

TEST(Detection, BusySurvivorsWaitForAMachineThatPauses) {
  Scenario scenario = short_iterations(8);
  scenario.declare = independent_blocks;
  scenario.job_time = 20s;
  for (const std::size_t victim : {0, 5}) {
    const auto pause = [=](World& world) {
      world.timeline.after(1s, world.machines[victim].pause());
    };
    check_seeds(scenario, pause, changes_nothing);
  }
  check_seeds(scenario, death_of({5}), evicts({5}, 1300ms, 1600ms));
}

TEST(Detection, LostDatagramsEvictNobody) {
  for (const std::uint32_t percent : {5, 20, 50, 100}) {
    Scenario scenario = short_iterations(8);
    scenario.hardware.datagrams_lost_percent = percent;
    check_seeds(
        scenario, [](World&) {}, changes_nothing);
    check_seeds(scenario, death_of({5}), evicts({5}, 150ms, 1600ms));
  }
}

TEST(Detection, AMachineIsWaitedForIfItsIncomingLinkFillsAtOnce) {
  for (const std::size_t victim : {0, 5}) {
    const auto fill = [=](World& world) {
      world.machines[victim].queue = 1s;
      world.timeline.after(3s, [=, &world] { world.machines[victim].queue = 0s; });
    };
    check_seeds(short_iterations(8), fill, changes_nothing);
  }
}

// Of so many, some die along with both of their observers.
TEST(Detection, ARackIsEvictedInOneEpoch) {
  for (const std::size_t first : {0, 12}) {
    std::set<std::size_t> rack;
    for (std::size_t index = first; index < first + 12; ++index) rack.insert(index);
    check_seeds(short_iterations(32), death_of(rack), evicts(rack, 150ms, 4s), 5);
  }
}

TEST(Detection, AMachineThatIsCutOffFromTheCoordinatorAloneCostsOneEviction) {
  const auto cut = [](World& world) {
    world.network.partition([](const Process& from, const Machine& to, const Process*) {
      return std::set{from.machine.index, to.index} == std::set<std::size_t>{0, 4};
    });
  };
  check_seeds(short_iterations(8), cut, evicts({4}, 1s, 6s));
}

DeclaredJob merging_job(const JobShape& shape, Mischief& /*mischief*/) {
  Job<Tile> job(RunOptions{}, shape.grid);
  job.load([](const Block& block) { return Tile{.loud = block.id().value}; }, Rereadable{});
  job.repeat(30, [&] {
    const auto sum = job.merge([](const Tile& tile) { return tile.loud; }, std::plus<>());
    job.each([sum](Tile& tile, const Block& block) { tile.loud += block.get(sum); });
  });
  return {detail::plan_of(job)};
}

TEST(Detection, Among1000SmallMachines) {
  constexpr std::uint32_t machines = 1000;
  Scenario scenario = short_iterations(machines);
  scenario.declare = merging_job;
  scenario.job_time = 3s;
  scenario.hardware.costs = Costs::of_small_machines();
  scenario.settings.timeouts = Timeouts::for_job(machines);
  scenario.hardware.peers = 32;
  scenario.settings.schedule = {10, 10, 10};
  for (auto& [index, late] : scenario.late) late = struck_at - 3500ms;
  for (const std::size_t victim : {500, 0}) {
    const auto check = [&](const Ending& ending) {
      fmt::print("m{} is replayed after {} ms; takeover after {} ms; {} datagrams a second\n",
                 victim, ending.to_recovery / 1ms, ending.to_takeover / 1ms, ending.datagrams);
      evicts({victim}, 150ms, victim == 0 ? 2s : 1s)(ending);
      EXPECT_LE(ending.to_takeover, 1s);
      EXPECT_LE(ending.datagrams, 100);
    };
    check_seeds(scenario, death_of({victim}), check, 1);
  }
}

}  // namespace
}  // namespace bw::sim
