#include "coordinator_rig.hpp"

namespace bw {
namespace {

const Hash manifest = TestCluster::manifest_of(0);

TEST(ReplicaPlanner, SendsACheckpointsShardAcrossTheRingToAMachineInGoodStanding) {
  check_rows<std::string>(
      {{"healthy", {}, "m2<m0"},
       {"that disk takes none", [](TestCluster& c) { c.heartbeats[2].takes_replicas = false; },
        "m1<m0"},
       {"all but one are avoided",
        [](TestCluster& c) {
          for (const int machine : {1, 2}) c.cut_off(machine);
        },
        "m3<m0"},
       {"that machine is on the same host",
        [](TestCluster& c) {
          c.heartbeats[2].node.address = c.view->members[2].node.address = {"m0", 1};
          c.detector.emplace(c.context, *c.view, PreviousCoordinator());
        },
        "m3<m0"},
       {"the machine with the opposite id has the last name",
        [](TestCluster& c) {
          c.heartbeats[2].node.name = c.view->members[2].node.name = "m10";
          c.detector.emplace(c.context, *c.view, PreviousCoordinator());
        },
        "m3<m0"},
       {"no other machine is left",
        [](TestCluster& c) {
          c.kill({1, 2, 3});
        },
        ""},
       {"it has a second holder", [](TestCluster& c) { c.heartbeats[3].holds = {manifest}; },
        "held by m0 m3"},
       {"that holder is a generation behind",
        [](TestCluster& c) {
          c.heartbeats[3].holds = {manifest};
          c.heartbeats[3].progress.generation = Generation(4);
        },
        "m2<m0"}},
      [](TestCluster& c) {
        c.heartbeats[0].holds = {manifest};
        ReplicaPlanner planner(c.links);
        Shard shard = c.shard_of(0);
        return planner.ensure_replicated(c.snapshot().replicas, shard, 2, MachineId(0), {0, 1})
                   ? "held by " + names_of(shard.holders)
                   : describe(planner.requests());
      });
}

TEST(ReplicaPlanner, TriesEachLinkInTurnOnceAllOfASourcesHaveBeenBroken) {
  TestCluster c;
  c.heartbeats[0].holds = {manifest};
  const auto break_link_to = [&](int machine) {
    const std::set<IncarnationId> none;
    const std::set other{IncarnationId(100 + machine)};
    for (int look = 0; look < 2; ++look) {
      c.pass(1s);
      const std::vector<LinkMonitor::Sample> samples{
          {MachineId(0), IncarnationId(100), &other, c.context.now},
          {MachineId(machine), *other.begin(), &none, c.context.now}};
      c.links.review(samples, c.context.now);
    }
  };
  for (const int machine : {1, 3, 2}) break_link_to(machine);
  for (const int machine : {1, 3, 2, 1}) {
    ReplicaPlanner planner(c.links);
    Shard shard = c.shard_of(0);
    planner.ensure_replicated(c.snapshot().replicas, shard, 2, MachineId(0), {0, 1});
    EXPECT_EQ(describe(planner.requests()), fmt::format("m{}<m0", machine));
    break_link_to(machine);
  }
}

TEST(ReplicaPlanner, RepairsTheLastCommit) {
  const auto lose = [](std::vector<int> machines, void (*then)(TestCluster&) = nullptr) {
    return [=](TestCluster& c) {
      c.add_commit();
      for (const int machine : machines) c.heartbeats[machine].holds.erase(manifest);
      if (then != nullptr) then(c);
    };
  };
  check_rows<std::string>(
      {{"no commit", {}, ""},
       {"two replicas", lose({}), ""},
       {"one replica", lose({0}), "m3<m1"},
       {"two damaged replicas complete each other", lose({0, 1}), "m0<m1 m1<m0"},
       {"a disk is still being verified",
        lose({0}, [](TestCluster& c) { c.heartbeats[0].checking = true; }), ""},
       {"the old holder stays listed beside the new",
        lose({0}, [](TestCluster& c) { c.heartbeats[3].holds.insert(manifest); }),
        "list m0 m1 m3"}},
      [](TestCluster& c) {
        ReplicaPlanner planner(c.links);
        const std::optional<Record> next = planner.repair_commit(c.snapshot());
        return next ? "list " + names_of(next->commit->shards[0].holders)
                    : describe(planner.requests());
      });
}

}  // namespace
}  // namespace bw
