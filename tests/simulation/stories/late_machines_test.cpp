// A job begins with the machines that are there, and uses those that come later.

#include <gtest/gtest.h>

#include "run.hpp"

namespace bw::sim {
namespace {

void exchange_once(Job<Tile>& job) {
  job.exchange<std::uint64_t>(
      Links::adjacent(job.decomposition(), Neighbors::faces),
      [](Tile& tile, Outbox<std::uint64_t>& outbox) {
        for (const BlockId to : outbox.links()) outbox.send(to, tile.loud);
      },
      [](Tile& tile, Inbox<std::uint64_t>& inbox) {
        for (const auto& [from, word] : inbox) tile.loud = mix(tile.loud, word);
      });
}

Declare closed_job(const std::function<void(Job<Tile>&)>& add_steps) {
  return [=](const JobShape& shape, Mischief& /*mischief*/) {
    Job<Tile> job(RunOptions{}, shape.grid);
    job.name("closed");
    job.self_contained();
    job.load([](const Block& block) { return Tile{.loud = block.id().value}; }, Rereadable{});
    add_steps(job);
    return DeclaredJob{detail::plan_of(job)};
  };
}

void by_windows(Job<Tile>& job) {
  job.each_window([&] {
    job.read([](Tile& tile) { ++tile.loud; });
    exchange_once(job);
  });
}

void in_a_loop(Job<Tile>& job) {
  job.repeat(200, [&] { exchange_once(job); });
}

void step_by_step(Job<Tile>& job) {
  for (int step = 0; step < 200; ++step) exchange_once(job);
}

Scenario scenario_of(const Grid& grid, Declare declare, std::uint32_t machines) {
  Scenario scenario{
      .seed = 1, .job = {.grid = grid}, .declare = std::move(declare), .job_time = 10s};
  scenario.hardware.workers_by_machine.assign(machines, 1);
  scenario.settings.machines = machines;
  return scenario;
}

struct Times : Observer {
  explicit Times(const Scenario& scenario) : run(scenario, false) {
    run.world().add_observer(*this);
    const RunResult result = run.finish();
    EXPECT_FALSE(result.violation) << result.violation->text;
  }

  void on_record(const Record* /*before*/, const Record& after) override {
    if (after.view->started() && began_at == Time()) began_at = run.world().now();
    if (after.outcome) took = run.world().now() - began_at;
  }

  sim::Run run;
  Time began_at{};
  Seconds took{};
};

// Two machines would take four times as long as eight. The others come a second after the start.
TEST(LateMachines, TheyAreGivenBlocksSoonWhateverTheShapeOfTheJob) {
  const std::vector<std::pair<Grid, Declare>> jobs{
      {{.blocks = {40, 32}, .windows = Windows()}, closed_job(by_windows)},
      {{.blocks = 32}, closed_job(in_a_loop)},
      {{.blocks = 32}, closed_job(step_by_step)}};
  for (const auto& [grid, declare] : jobs) {
    Scenario scenario = scenario_of(grid, declare, 8);
    const Seconds usual = Times(scenario).took;
    for (std::size_t machine = 2; machine < 8; ++machine)
      scenario.late[machine] = 11s + machine * 20ms;
    const Seconds took = Times(scenario).took;
    fmt::print("{:.1f} s, for {:.1f} s with all machines from the start\n", took.count(),
               usual.count());
    EXPECT_LT(took, usual + 5s);
  }
}

TEST(LateMachines, ATrickleOfThemDoesNotPutOffTheStart) {
  Scenario scenario = scenario_of({.blocks = 32}, closed_job(in_a_loop), 8);
  for (std::size_t machine = 2; machine < 8; ++machine) scenario.late[machine] = (machine - 1) * 7s;
  EXPECT_LT(Times(scenario).began_at, 11s);
}

TEST(LateMachines, AJobThatSlidesDoesNotWaitLongForTheLastFew) {
  const auto declare = [](const JobShape& shape, Mischief& mischief) {
    DeclaredJob job = plain_sliding_job(shape, mischief);
    job.plan.name = "closed";
    job.plan.is_self_contained = true;
    return job;
  };
  Scenario scenario = scenario_of({.blocks = {200, 2}, .windows = Windows()}, declare, 19);
  scenario.settings.machines = 20;
  EXPECT_LT(Times(scenario).began_at, 3s);
}

}  // namespace
}  // namespace bw::sim
