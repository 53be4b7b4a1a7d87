// The tree of relays, on machines whose messages cost processor time (journal/relays.md).

#include <gtest/gtest.h>

#include "run.hpp"

namespace bw::sim {
namespace {

// Neighbors exchange in every iteration, so every machine always has progress to report.
Scenario small_machines(std::uint32_t machines, Duration job_time) {
  Scenario scenario{
      .seed = 1, .job = {.grid = {.blocks = machines}}, .declare = long_job, .job_time = job_time};
  scenario.hardware.workers_by_machine.assign(machines, 1);
  scenario.hardware.costs = Costs::of_small_machines();
  scenario.hardware.weigh = true;
  scenario.hardware.peers = 32;
  scenario.settings = {.machines = machines};
  scenario.settings.save_bytes_per_second = 1e-3;  // With no commit, no loss can pause the job.
  // The stories inject their own faults. This one makes the checkers allow for that.
  scenario.faults = {{.kind = "clock-jump", .lasts = 2h}};
  return scenario;
}

// Times are from the launch of all machines, or from the strike.
struct Measured : Observer {
  void on_record(const Record* before, const Record& after) override {
    if (began == 0s && after.view->started()) began = world->now();
    if (before != nullptr && after.counters.recoveries > before->counters.recoveries)
      to_recovery = world->now() - struck_at;
    recoveries = after.counters.recoveries;
    alive = after.view->count_alive();
  }

  static constexpr Time struck_at = 4s;
  World* world = nullptr;
  Duration began{}, to_recovery{}, took{};
  std::uint64_t recoveries = 0;
  std::size_t alive = 0;
  // The shares of their cores, in the two seconds before the strike.
  double coordinator = 0, busiest_other = 0;
};

Measured measure(
    const Scenario& scenario, const std::function<void(World&)>& strike = [](World&) {}) {
  sim::Run run(scenario, false);
  World& world = run.world();
  Measured measured;
  measured.world = &world;
  world.add_observer(measured);
  std::vector<Duration> used;
  world.timeline.at(Measured::struck_at - 2s, nullptr, [&] {
    for (Machine& machine : world.machines) used.push_back(machine.processor.used());
  });
  world.timeline.at(Measured::struck_at, nullptr, [&] {
    for (Machine& machine : world.machines) {
      const bool leads = machine.name == world.ledger.record()->view->coordinator.name;
      double& share = leads ? measured.coordinator : measured.busiest_other;
      share = std::max(share, Seconds(machine.processor.used() - used[machine.index]) / 2s);
    }
    strike(world);
  });
  const RunResult outcome = run.finish();
  EXPECT_FALSE(outcome.violation) << outcome.violation->text;
  EXPECT_GT(outcome.took, Measured::struck_at);
  measured.took = outcome.took;
  fmt::print(
      "{} machines: began after {} ms, recovery after {} ms, ended after {} ms; the coordinator is "
      "{:.1f}% busy, and the busiest other {:.1f}%\n",
      world.machines.size(), measured.began / 1ms, measured.to_recovery / 1ms, measured.took / 1ms,
      100 * measured.coordinator, 100 * measured.busiest_other);
  return measured;
}

TEST(Relays, TheCoordinatorsLoadHardlyGrowsWithTheJob) {
  const Measured of_256 = measure(small_machines(256, 4s));
  EXPECT_LT(of_256.coordinator, 0.10);
  EXPECT_LT(of_256.busiest_other, 0.05);
  EXPECT_LT(of_256.began, 1s);
  const Measured of_1000 = measure(small_machines(1000, 4s));
  EXPECT_LT(of_1000.coordinator, 0.12);
  EXPECT_LT(of_1000.busiest_other, 0.05);
  EXPECT_LT(of_1000.began, 1s);
}

// The paths that machines have used to join are the only warm ones.
TEST(Relays, TheStartOfAJobWaitsForNoColdPath) {
  Scenario scenario = small_machines(256, 4s);
  sim::Run run(scenario, false);
  World& world = run.world();
  constexpr Duration cold = 1900ms;
  std::map<std::pair<std::size_t, std::size_t>, Time> first_used;
  world.network.partition([&](const Process& from, const Machine& to, const Process*) {
    const auto [low, high] = std::minmax(from.machine.index, to.index);
    if (low == high || (low == 0 && high < 32) || low == high % 32) return false;
    return world.now() < first_used.try_emplace({low, high}, world.now()).first->second + cold;
  });
  world.timeline.at(1500ms, nullptr, [&] {
    const auto has_begun = [](Machine& machine) {
      return machine.node()->record().view->started();
    };
    EXPECT_EQ(std::ranges::count_if(world.machines, has_begun), 256);
  });
  const RunResult outcome = run.finish();
  EXPECT_FALSE(outcome.violation) << outcome.violation->text;
  EXPECT_EQ(world.ledger.record()->counters.recoveries, 0);
  const auto has_called = [](Machine& machine) { return machine.node()->traffic.ledger_calls > 0; };
  EXPECT_LE(std::ranges::count_if(world.machines, has_called), 32 + 3);
  // Nor do the cold paths of the ring bring every machine to the coordinator.
  EXPECT_LE(world.machines[0].node()->traffic.peers.size(), 70);
}

TEST(Relays, AStarTakesThreeTimesAsMuch) {
  Scenario scenario = small_machines(256, 4s);
  scenario.settings.relay_width = 256;
  EXPECT_GT(measure(scenario).coordinator, 0.30);
}

// Among 256 the groups are of 16, so m95 is the relay of m80 to m94.
constexpr std::size_t relay = 95;
bool is_in_its_group(std::size_t index) { return index >= 80 && index < relay; }

// Every iteration ends in a merge, so all survivors soon wait for a machine that has died.
DeclaredJob merges(const JobShape& shape, Mischief& /*mischief*/) {
  Job<Tile> job(RunOptions{}, shape.grid);
  job.load([](const Block&) { return Tile{}; }, Rereadable{});
  const auto iteration = [&] {
    job.each([](Tile& tile) { ++tile.loud; });
    return job.merge([](const Tile& tile) { return tile.loud; },
                     [](std::uint64_t a, std::uint64_t b) { return std::max(a, b); });
  };
  job.repeat_while(iteration, [](std::uint64_t done) { return done < 60; });
  return {detail::plan_of(job)};
}

TEST(Relays, TheDeathOfARelayOrOfTheCoordinatorEvictsNobodyElse) {
  Scenario scenario = small_machines(256, 4s);
  scenario.declare = merges;
  for (const std::set<std::size_t>& victims :
       {std::set<std::size_t>{relay - 3}, {relay}, {0}, {0, relay}}) {
    const Measured measured = measure(scenario, [&](World& world) {
      for (const std::size_t victim : victims) world.machines[victim].lose_power();
    });
    EXPECT_EQ(measured.alive, 256 - victims.size());
    EXPECT_EQ(measured.recoveries, 1);
    EXPECT_LT(measured.to_recovery, victims.size() == 1 ? 1s : 2s);
  }
}

// In a chain of exchanges the victim's observers may still have work, and then they wait for the
// failure timeout.
TEST(Relays, NorDoesItWhileTheSurvivorsAreBusy) {
  for (const std::set<std::size_t>& victims :
       {std::set<std::size_t>{relay - 3}, {relay}, {0}, {0, relay}}) {
    const Measured measured = measure(small_machines(256, 4s), [&](World& world) {
      for (const std::size_t victim : victims) world.machines[victim].lose_power();
    });
    EXPECT_EQ(measured.alive, 256 - victims.size());
    EXPECT_EQ(measured.recoveries, 1);
    EXPECT_LT(measured.to_recovery, victims.size() == 1 ? Timeouts::default_failure : 2s);
  }
}

TEST(Relays, AGroupThatCannotReachItsRelayGoesAroundIt) {
  const Duration undisturbed = measure(small_machines(256, 4s)).took;
  for (const bool is_upward : {true, false}) {
    const Measured measured = measure(small_machines(256, 4s), [&](World& world) {
      world.network.partition([=](const Process& from, const Machine& to, const Process*) {
        const auto [upper, lower] = is_upward ? std::pair(to.index, from.machine.index)
                                              : std::pair(from.machine.index, to.index);
        return !from.is_worker && upper == relay && is_in_its_group(lower);
      });
    });
    EXPECT_EQ(measured.recoveries, 0);
    EXPECT_LT(measured.took, undisturbed + 2s);
  }
}

}  // namespace
}  // namespace bw::sim
