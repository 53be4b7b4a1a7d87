// Messages and calls of the ledger cost processor time here, so these stories show what
// journal/large-jobs.md found on separate machines: one core cannot keep up with a thousand.

#include <gtest/gtest.h>

#include "run.hpp"

namespace bw::sim {
namespace {

Scenario on_small_machines(std::uint32_t machines) {
  Scenario scenario{.seed = 1,
                    .job = {.grid = {.blocks = machines}},
                    .declare = exchange_and_merge,
                    .job_time = 3s};
  scenario.hardware.workers_by_machine.assign(machines, 1);
  scenario.hardware.costs = Costs::of_small_machines();
  scenario.settings = {.machines = machines};
  return scenario;
}

// How far the first machine has fallen behind, after each other has sent it five messages a second
// and it has replied to each.
Duration backlog_of_a_star(std::uint32_t machines) {
  const Scenario scenario = on_small_machines(machines);
  World world(scenario.seed, scenario.hardware, scenario.settings, false);
  std::deque<Process> nodes;
  for (Machine& machine : world.machines) nodes.emplace_back(machine, machine.name, false);
  const auto connect = [&](Process& from, Process& to) {
    return &world.network.connect(
        from, to.machine, [&to] { return &to; }, [] {});
  };
  for (std::uint32_t index = 1; index < machines; ++index) {
    Connection* up = connect(nodes[index], nodes[0]);
    Connection* down = connect(nodes[0], nodes[index]);
    for (Duration time = index * 200us; time < 10s; time += 200ms) {
      world.timeline.after(time,
                           [=] { up->send(0, [=](Process&) { down->send(0, [](Process&) {}); }); });
    }
  }
  world.timeline.after(10s, [] {});
  while (world.now() < 10s) world.timeline.run_next();
  return world.machines[0].processor.charge(world.now(), 1ns);
}

TEST(Overload, OneCoreKeepsUpWithTheHeartbeatsOf256MachinesButNotOf1000) {
  EXPECT_LT(backlog_of_a_star(256), 10ms);
  EXPECT_GT(backlog_of_a_star(1000), Timeouts::default_failure);
}

TEST(Overload, TheLedgerCannotAnswer1000MachinesAtOnce) {
  for (const std::uint32_t machines : {256, 1000}) {
    const Scenario scenario = on_small_machines(machines);
    World world(scenario.seed, scenario.hardware, scenario.settings, false);
    Process node(world.machines[0], "m0", false);
    std::deque<LedgerClient> clients;
    std::uint32_t answered = 0;
    for (std::uint32_t index = 0; index < machines; ++index) {
      clients.emplace_back(world, node).read(0, [&](const auto& entry) {
        answered += entry ? 1 : 0;
      });
    }
    world.timeline.after(10s, [] {});
    while (world.now() < 10s) world.timeline.run_next();
    EXPECT_EQ(answered == machines, machines == 256) << answered << " of " << machines;
  }
}

TEST(Overload, AJobOf1000SmallMachinesEvictsNobody) {
  sim::Run run(on_small_machines(1000), false);
  const RunResult outcome = run.finish();
  EXPECT_FALSE(outcome.violation) << outcome.violation->text;
  const Record& record = *run.world().ledger.record();
  EXPECT_EQ(record.view->count_alive(), 1000);
  EXPECT_EQ(record.counters.recoveries, 0);
  const Processor& core = run.world().machine_named(record.view->coordinator.name).processor;
  fmt::print(
      "{:.2f} simulated seconds; the coordinator's core is {:.0f}% busy, and {} ms behind at "
      "worst\n",
      Seconds(outcome.took).count(), 100 * (Seconds(core.used()) / outcome.took),
      core.worst_backlog() / 1ms);
}

TEST(Overload, OnlyThePeersOf1000MachinesCallTheLedger) {
  Scenario scenario = on_small_machines(1000);
  scenario.hardware.peers = 32;
  sim::Run run(scenario, false);
  const RunResult outcome = run.finish();
  EXPECT_FALSE(outcome.violation) << outcome.violation->text;
  EXPECT_EQ(run.world().ledger.record()->view->count_alive(), 1000);
  const auto has_called = [](Machine& machine) { return machine.node()->traffic.ledger_calls > 0; };
  constexpr int successors = 3;
  EXPECT_LE(std::ranges::count_if(run.world().machines, has_called), 32 + successors);
}

}  // namespace
}  // namespace bw::sim
