#pragma once

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <blockwork/job.hpp>

#include "protocol/coordinator.hpp"

namespace bw {

// Records what the coordinator's policies log, send and publish. They need nothing else of a host.
struct RecordingNodeHost : NodeHost, Ledger {
  Time now() override { return time; }
  void note(Event event, const std::string& /*detail*/) override { events.push_back(event); }
  void send(const Address& node, Lane /*lane*/, NodeMessage message) override {
    sent[node.host].push_back(std::move(message));
  }
  Ledger& ledger() override { return *this; }
  void write_status(Bytes status) override {
    statuses.push_back(from_bytes<CoordinatorStatus>(status));
  }

  void read(std::uint64_t, std::function<void(std::optional<Entry>)>) override { std::abort(); }
  void compare_and_swap(std::uint64_t, Bytes, std::function<void(CasResult)>) override {
    std::abort();
  }
  std::uint64_t random() override { std::abort(); }
  Store& store() override { std::abort(); }
  std::uint64_t take_arrived_bytes() override { return 0; }
  Congestion take_measured_congestion() override { std::abort(); }
  void allow_for(Congestion) override { std::abort(); }
  WorkerGroup start_workers(IncarnationId) override { std::abort(); }
  void tell_worker(std::uint16_t, ToWorker) override { std::abort(); }
  WorkerSample sample_worker(std::uint16_t) override { std::abort(); }
  KernelSample ask_kernel(std::uint16_t) override { std::abort(); }
  void ended(const Record&) override { std::abort(); }
  void refuse(Failure) override { std::abort(); }

  Time time{};
  std::vector<Event> events;
  std::map<std::string, std::vector<NodeMessage>> sent;  // by machine
  std::vector<CoordinatorStatus> statuses;
};

inline std::vector<MachineId> machine_ids(const std::vector<int>& numbers) {
  return {numbers.begin(), numbers.end()};
}

// A healthy job of 12 blocks in round 5, on four machines with one worker and three blocks each. m0
// is the coordinator. A row of a test changes `record` and `heartbeats`, and then takes a snapshot.
struct TestCluster {
  static constexpr int machines = 4;

  explicit TestCluster(const Settings& settings = {.machines = machines})
      : context{declare(job), settings, node(0), host} {
    view->epoch = view->rolled_back = Epoch(2);
    view->coordinator = node(0);
    for (int machine = 0; machine < machines; ++machine) {
      const IncarnationId incarnation(100 + machine);
      view->members.push_back({node(machine), {incarnation, {1}, {1}}});
      view->placement.ranges.push_back({blocks_of(machine), {MachineId(machine), 0}, Epoch(2)});
      heartbeats[machine] = {.node = node(machine),
                             .incarnation = incarnation,
                             .version = record.version,
                             .progress = {.generation = record.generation, .slowest = Round(5)}};
    }
    detector.emplace(context, *view, PreviousCoordinator());
    pass(1min);
  }

  static NodeInfo node(int machine) {
    const std::string name = fmt::format("m{}", machine);
    return {name, NodeInstanceId(machine + 1), {name}};
  }
  static BlockRange blocks_of(int machine) {
    return {BlockId(3 * machine), BlockId(3 * machine + 3)};
  }
  static Hash manifest_of(int machine) { return {std::uint64_t(machine) + 1, 7}; }
  // The last machine's shard also has the plan state.
  static Shard shard_of(int machine) {
    BlockRange blocks = blocks_of(machine);
    if (machine == machines - 1) blocks.end = blocks.end + 1;
    return {manifest_of(machine), {blocks}, {}};
  }

  // Gives the record a commit of round 3. Each shard is on its maker and on the next machine.
  void add_commit() {
    Commit commit{.generation = Generation(4), .round = Round(3), .replicated = true};
    for (int machine = 0; machine < machines; ++machine) {
      const int next = (machine + 1) % machines;
      Shard& shard = commit.shards.emplace_back(shard_of(machine));
      shard.holders = machine_ids({std::min(machine, next), std::max(machine, next)});
      heartbeats[machine].holds.insert(shard.manifest);
      heartbeats[next].holds.insert(shard.manifest);
    }
    record.commit = std::make_shared<Commit>(std::move(commit));
  }

  // The coordinator asks only whether the plan has outputs.
  void add_output() const { const_cast<detail::Plan&>(context.plan).outputs.emplace_back(); }

  // Lets time pass, in which every machine that is in `heartbeats` is heard, and every other is
  // suspected.
  void pass(Duration time) {
    for (const Time end = context.now + time;; context.now = std::min(end, context.now + 100ms)) {
      for (auto& [machine, heartbeat] : heartbeats) {
        ++heartbeat.serial;
        detector->on_heartbeat(heartbeat);
      }
      for (int machine = 0; machine < machines; ++machine) {
        if (has_observers && !heartbeats.contains(machine))
          suspect(machine, Suspicion::Kind::silent);
      }
      detector->review(*view);
      if (context.now == end) return;
    }
  }

  bool suspect(int machine, Suspicion::Kind kind, int observer = 0) {
    return detector->on_suspicion(
        {node(observer).instance, node(machine).name, node(machine).instance, kind});
  }

  // They are not heard again, and enough time passes for the failure detector to be sure of that.
  void kill(const std::vector<int>& victims) {
    for (const int machine : victims) heartbeats.erase(machine);
    pass(5s);
  }

  void replace_workers(int machine) {
    Heartbeat& heartbeat = heartbeats.at(machine);
    heartbeat.incarnation = heartbeat.incarnation + 100;
    heartbeat.worker_group =
        std::make_shared<WorkerGroup>(WorkerGroup{heartbeat.incarnation, {1}, {1}});
    heartbeat.progress = {};
  }

  void cut_off(int machine) {
    standings.add({Incident::Kind::cut_off, node(machine).name}, context.now);
  }

  void on_every_machine(const std::function<void(Heartbeat&)>& change) {
    for (auto& [machine, heartbeat] : heartbeats) change(heartbeat);
  }

  ClusterSnapshot snapshot() {
    pass(0s);
    standings.on_health(record.health, context.now);
    return {context, record, {record.version, record.version}, *detector, standings, notes};
  }

  static const detail::Plan& declare(Job<int>& job) {
    job.load([](const Block&) { return 0; }, Rereadable{});
    job.merge([](const int& state) { return state; }, std::plus<>());
    return detail::plan_of(job);
  }

  Job<int> job{RunOptions{}, Grid{.blocks = 3 * machines}};
  RecordingNodeHost host;
  NodeContext context;
  std::shared_ptr<View> view = std::make_shared<View>();
  Record record{.version = 9, .generation = Generation(5), .view = view};
  std::map<int, Heartbeat> heartbeats;
  bool has_observers = true;
  std::optional<FailureDetector> detector;
  LinkMonitor links{400ms, 5s};
  Standings standings;
  Notes notes;
};

// One row of a table: what differs from a healthy cluster, and what a policy is to make of it.
template <class Expected>
struct Row {
  const char* name;
  std::function<void(TestCluster&)> arrange;
  Expected expected;
};

template <class Expected>
void check_rows(const std::vector<Row<Expected>>& rows,
                const std::function<Expected(TestCluster&)>& decide) {
  for (const Row<Expected>& row : rows) {
    TestCluster cluster;
    if (row.arrange) row.arrange(cluster);
    EXPECT_EQ(decide(cluster), row.expected) << row.name;
  }
}

// Such as "m1 m3".
inline std::string names_of(const std::vector<MachineId>& machines) {
  std::string names;
  for (const MachineId machine : machines)
    names += fmt::format("{}m{}", names.empty() ? "" : " ", machine.value);
  return names;
}

// Such as "m1<m0 m2<m0": who is asked to fetch a replica, and from which machine first.
inline std::string describe(const ReplicaPlanner::Requests& requests) {
  std::string text;
  for (const auto& [machine, of_machine] : requests) {
    for (const ReplicateRequest& request : of_machine)
      text += fmt::format("{}m{}<{}", text.empty() ? "" : " ", machine.value,
                          request.sources.front().host);
  }
  return text;
}

}  // namespace bw
