// The consortium's shape: nothing that a process does may grow with the size of the job, except
// that the coordinator's load grows with the number of machines, and a relay's with its root.

#include <gtest/gtest.h>

#include <cmath>

#include "protocol/relay.hpp"
#include "run.hpp"

namespace bw::sim {
namespace {

// The most that any one process of a role has sent and received.
struct Load {
  std::uint64_t messages = 0;
  std::uint64_t bytes = 0;
  std::uint64_t peers = 0;
  std::uint64_t ledger_calls = 0;

  void include(const Traffic& traffic) {
    messages = std::max(messages, traffic.messages);
    bytes = std::max(bytes, traffic.bytes);
    peers = std::max<std::uint64_t>(peers, traffic.peers.size());
    ledger_calls = std::max(ledger_calls, traffic.ledger_calls);
  }
};

struct Loads {
  Load worker;
  Load node;
  Load relay;
  Load coordinator;
  std::size_t record_bytes = 0;
  double seconds = 0;
};

// Sixteen blocks for each worker. A machine dies silently as it is sent a value to fold at the
// merge's third level, which follows two exchanges.
Scenario death_in_a_merge(std::uint32_t machines, const Coords& blocks, const Schedule& schedule) {
  Scenario scenario{.seed = 1, .job = {.grid = {.blocks = blocks}}, .declare = exchange_and_merge};
  const std::uint32_t workers = blocks.product() / 16;
  for (std::uint32_t machine = 0; machine < machines; ++machine) {
    scenario.hardware.workers_by_machine.push_back(workers / machines +
                                                   (machine < workers % machines ? 1 : 0));
  }
  scenario.hardware.latency = 2ms;
  scenario.hardware.weigh = true;
  scenario.settings = {.machines = machines, .schedule = schedule, .commit_every = 2};
  scenario.settings.timeouts = Timeouts::for_job(machines);
  scenario.job_time = 200ms;
  scenario.faults = {{.kind = "fail-silent", .wait = 1h, .round = Round(5), .aim = Aim::actor}};
  return scenario;
}

void print(std::string_view role, const Load& load) {
  fmt::print("  {:12} {:8} messages {:11} bytes {:5} peers {:5} ledger calls\n", role,
             load.messages, load.bytes, load.peers, load.ledger_calls);
}

Loads measure(const Scenario& scenario) {
  Run run(scenario, false);
  struct Relays : Observer {
    void on_record(const Record* /*before*/, const Record& after) override {
      for (const auto& group : groups_of(*after.view, settings)) {
        if (group.size() > 1) names.insert(group.back()->name);
      }
    }
    Settings settings;
    std::set<std::string> names;
  } relays;
  relays.settings = scenario.settings;
  run.world().add_observer(relays);
  const RunResult outcome = run.finish();
  EXPECT_FALSE(outcome.violation) << outcome.violation->text;
  EXPECT_TRUE(outcome.events.contains("fault:fail-silent"));

  World& world = run.world();
  const Record& record = *world.ledger.record();
  EXPECT_EQ(record.counters.recoveries, 1);
  EXPECT_GE(record.counters.commits, 1);

  Loads loads{.record_bytes = world.ledger.largest_record_bytes(),
              .seconds = std::chrono::duration<double>(outcome.took).count()};
  for (Machine& machine : world.machines) {
    const bool led = machine.index == 0 || machine.name == record.view->coordinator.name;
    const bool relayed = relays.names.contains(machine.name);
    (led ? loads.coordinator : relayed ? loads.relay : loads.node).include(machine.node()->traffic);
    for (const WorkerProcess& worker : machine.node()->workers())
      loads.worker.include(worker.traffic);
  }
  fmt::print("{} blocks on {} machines: {:.2f} simulated seconds, a record of {} bytes\n",
             scenario.job.grid.blocks.product(), world.machines.size(), loads.seconds,
             loads.record_bytes);
  print("worker", loads.worker);
  print("node", loads.node);
  print("relay", loads.relay);
  print("coordinator", loads.coordinator);
  return loads;
}

void expect_to_scale(std::uint32_t machines) {
  const Loads small = measure(death_in_a_merge(machines / 16, {16, 16, 16}, {16, 16, 16}));
  const Loads full = measure(death_in_a_merge(machines, {64, 32, 32}, {16, 16, 16, 16}));
  // The job is 16 times as large. A worker has as many blocks, and takes part in one more level.
  EXPECT_LE(full.worker.messages, 2 * small.worker.messages);
  EXPECT_LE(full.worker.bytes, 2 * small.worker.bytes);
  EXPECT_LE(full.worker.peers, 2 * small.worker.peers);

  // An ordinary node is sent a few records, and passes none on.
  EXPECT_LE(full.node.messages, 2 * small.node.messages);
  EXPECT_LE(full.node.bytes, small.node.bytes + 8 * full.record_bytes);
  EXPECT_LE(full.node.peers, 128);
  EXPECT_LE(full.node.ledger_calls, 2 * small.node.ledger_calls);

  // A relay's group is four times as large. It has as many members as there are groups.
  const auto group_size = static_cast<std::uint64_t>(std::ceil(std::sqrt(machines)));
  const std::uint64_t records_passed_on = 4 * group_size * full.record_bytes;
  EXPECT_LE(full.relay.messages, 4 * std::max(small.relay.messages, small.node.messages));
  EXPECT_LE(full.relay.bytes, small.node.bytes + records_passed_on);
  EXPECT_LE(full.relay.peers, 128);
  EXPECT_LE(full.relay.ledger_calls, 2 * small.node.ledger_calls);

  // The coordinator has half as many messages for each machine, though these join with no peers.
  EXPECT_LE(full.coordinator.messages, 8 * small.coordinator.messages);
  EXPECT_LE(full.coordinator.bytes, 16 * small.coordinator.bytes + records_passed_on);
  EXPECT_LE(full.coordinator.peers, machines);
  EXPECT_LE(full.coordinator.ledger_calls, 2 * small.coordinator.ledger_calls);

  constexpr std::size_t etcd_request_bytes = 1536 << 10;
  EXPECT_LE(full.record_bytes, etcd_request_bytes / 4);
}

TEST(Scale, On256Machines) { expect_to_scale(256); }
TEST(Scale, On1000Machines) { expect_to_scale(1000); }

// One core of etcd answers about a thousand reads a second, and then collapses.
TEST(Scale, FewOf1000MachinesReadTheLedgerWhenTheCoordinatorDies) {
  Scenario scenario = death_in_a_merge(1000, {16, 32, 32}, {16, 16, 16, 4});
  scenario.faults.front().aim = Aim::coordinator;
  sim::Run run(scenario, false);
  const RunResult outcome = run.finish();
  EXPECT_FALSE(outcome.violation) << outcome.violation->text;
  EXPECT_EQ(run.world().ledger.record()->counters.recoveries, 1);

  std::uint64_t calls = 0;
  for (Machine& machine : run.world().machines) calls += machine.node()->traffic.ledger_calls;
  EXPECT_LE(calls, 2500) << "that includes the reads with which they joined";
}

// The coordinator dies; or else a replica of the output.
TEST(Scale, RolesOn256MachinesOfOneCoreGoToMachinesWithoutBlocks) {
  for (const std::size_t victim : {0, 2}) {
    Scenario scenario = death_in_a_merge(256, {16, 16, 16}, {16, 16, 16});
    scenario.job.writes_output = true;
    scenario.faults.front().machine = victim;
    sim::Run run(scenario, false);
    const RunResult outcome = run.finish();
    ASSERT_FALSE(outcome.violation) << outcome.violation->text;
    const Record& record = *run.world().ledger.record();
    EXPECT_EQ(record.counters.recoveries, 1);
    EXPECT_EQ(record.counters.blocks_moved, 0);

    std::set<MachineId> with_blocks;
    for (const Placement::Range& range : record.view->placement.ranges)
      with_blocks.insert(range.worker.machine);
    EXPECT_EQ(with_blocks.size(), 256 - 5);
    EXPECT_FALSE(with_blocks.contains(*record.view->find(record.view->coordinator.name)));
    for (const MachineId holder : record.outcome->log.holders)
      EXPECT_FALSE(with_blocks.contains(holder));
  }
}

// 1,024 blocks emit, each on another machine or nearly so. No replica hears from them all.
TEST(Scale, OutputOn1000Machines) {
  Scenario scenario = death_in_a_merge(1000, {64, 32, 32}, {16, 16, 16, 16});
  scenario.job.writes_output = true;
  scenario.settings.whole_output_bytes = 100;
  sim::Run run(scenario, false);
  const RunResult outcome = run.finish();
  EXPECT_FALSE(outcome.violation) << outcome.violation->text;
  World& world = run.world();
  const Record& record = *world.ledger.record();
  EXPECT_EQ(record.counters.recoveries, 1);
  EXPECT_NE(record.commit->output.manifest, Hash());
  EXPECT_EQ(record.outcome->stripes.size(), 32);

  const auto has_many_peers = [](Machine& machine) {
    return machine.node()->traffic.peers.size() > 128;
  };
  constexpr int coordinators = 2;
  EXPECT_LE(std::ranges::count_if(world.machines, has_many_peers), coordinators);

  const Time published_at = world.now();
  const Member& writer = record.view->member(record.outcome->log.holders.front());
  world.machine_named(writer.node.name).node()->tell_published();
  while (world.now() < published_at + 100ms) world.timeline.run_next();
  for (Machine& machine : world.machines)
    EXPECT_TRUE(!machine.up() || machine.node()->is_published()) << machine.name;
}

}  // namespace
}  // namespace bw::sim
