#include "coordinator_rig.hpp"

namespace bw {
namespace {

void answer(TestCluster& c) {
  c.on_every_machine([](Heartbeat& one) { one.progress.limit = Round(6); });
  c.heartbeats[2].progress.limit = Round(8);
}

void save(TestCluster& c) {
  answer(c);
  for (auto& [machine, heartbeat] : c.heartbeats) {
    heartbeat.shards = {c.shard_of(machine)};
    heartbeat.holds.insert(c.manifest_of(machine));
  }
}

void replicate(TestCluster& c) {
  save(c);
  for (auto& [machine, heartbeat] : c.heartbeats)
    heartbeat.holds.insert(c.manifest_of((machine + 2) % c.machines));
}

// How far a checkpoint that is wanted gets in three decisions.
std::string advance(TestCluster& c) {
  CheckpointDriver driver(c.context.now, CheckpointPolicy({}, 1e6));
  ReplicaPlanner replicas(c.links);
  const OutputDriver output;
  CommitPlanner planner(c.host, driver, replicas, output);
  std::optional<Record> next;
  for (int decision = 0; decision < 3; ++decision) next = planner.advance(c.snapshot(), true);
  if (next) return "commit " + std::to_string(next->commit->round.value);
  if (!replicas.requests().empty()) return describe(replicas.requests());
  constexpr std::array stages{"none", "never", "asking", "saving"};
  return stages.at(static_cast<std::size_t>(driver.checkpoint().stage));
}

TEST(CommitPlanner, CommitsOnlyOnceEveryShardIsSavedAndHasTwoHolders) {
  check_rows<std::string>(
      {{"nobody has answered", {}, "asking"},
       {"one has not answered",
        [](TestCluster& c) {
          answer(c);
          c.heartbeats[1].progress.limit.reset();
        },
        "asking"},
       {"all have answered", answer, "saving"},
       {"all have saved", save, "m0<m2 m1<m3 m2<m0 m3<m1"},
       {"every shard has two holders", replicate, "commit 8"},
       {"one shard has one",
        [](TestCluster& c) {
          replicate(c);
          c.heartbeats[3].holds.erase(c.manifest_of(1));
        },
        "m3<m1"},
       {"one machine has not saved",
        [](TestCluster& c) {
          replicate(c);
          c.heartbeats[3].shards.reset();
        },
        "saving"},
       {"a machine is silent", [](TestCluster& c) { c.kill({3}); }, "none"},
       {"the operator asks to start again",
        [](TestCluster& c) { c.record.start_over = StartOver::on_machines_left; }, "none"},
       {"only one disk works",
        [](TestCluster& c) {
          for (const int machine : {1, 2, 3}) c.heartbeats[machine].takes_replicas = false;
        },
        "never"}},
      advance);
}

TEST(CommitPlanner, DropsADistantCheckpointWhenTheJobIsAboutToBeStopped) {
  TestCluster c({.machines = 4, .commit_every = 8});
  CheckpointDriver driver(c.context.now, CheckpointPolicy({}, 1e6));
  ReplicaPlanner replicas(c.links);
  const OutputDriver output;
  CommitPlanner planner(c.host, driver, replicas, output);
  answer(c);
  for (int decision = 0; decision < 3; ++decision)
    EXPECT_FALSE(planner.advance(c.snapshot(), false));
  c.heartbeats[1].save_soon = true;
  const Record next = planner.advance(c.snapshot(), false).value();
  EXPECT_EQ(next.generation, c.record.generation + 1);
  EXPECT_EQ(next.commit, nullptr);
}

}  // namespace
}  // namespace bw
