#include "coordinator_rig.hpp"

namespace bw {
namespace {

TEST(ReplicaMap, CountsAHolderAsConfirmedOnlyIfItIsPresentAndKnowsThisGeneration) {
  check_rows<std::string>(
      {{"both are heard", {}, "m1 m2 / m1 m2"},
       {"one has died", [](TestCluster& c) { c.kill({1}); }, "m2 / m2"},
       {"one is behind, and may be about to delete it",
        [](TestCluster& c) { c.heartbeats[2].progress.generation = Generation(4); }, "m1 m2 / m1"}},
      [](TestCluster& c) {
        for (auto& [machine, heartbeat] : c.heartbeats) {
          if (machine == 1 || machine == 2) heartbeat.holds.insert(c.manifest_of(1));
        }
        const ReplicaMap replicas = c.snapshot().replicas;
        return names_of(replicas.holders(c.manifest_of(1))) + " / " +
               names_of(replicas.confirmed_holders(c.manifest_of(1)));
      });
}

TEST(ReplicaMap, TargetsLiveMembersThatTakeReplicasAndPrefersThoseNotAvoided) {
  check_rows<std::string>(
      {{"a healthy job", {}, "m0 m1 m2 m3 / m0 m1 m2 m3"},
       {"one has been evicted", [](TestCluster& c) { c.view->members[1].alive = false; },
        "m0 m2 m3 / m0 m2 m3"},
       {"one's disk is full", [](TestCluster& c) { c.heartbeats[2].takes_replicas = false; },
        "m0 m1 m3 / m0 m1 m3"},
       {"one had a broken link", [](TestCluster& c) { c.cut_off(3); }, "m0 m1 m2 m3 / m0 m1 m2"}},
      [](TestCluster& c) {
        const ReplicaMap replicas = c.snapshot().replicas;
        return names_of(replicas.targets()) + " / " + names_of(replicas.preferred());
      });
}

TEST(ReplicaMap, AddsNewHoldersToACommitAndKeepsThoseThatAreAway) {
  TestCluster c;
  c.add_commit();
  c.kill({1});
  EXPECT_EQ(c.snapshot().replicas.with_holders(c.record.commit), c.record.commit);
  c.heartbeats[3].holds.insert(c.manifest_of(0));
  EXPECT_EQ(names_of(c.snapshot().replicas.with_holders(c.record.commit)->shards[0].holders),
            "m0 m1 m3");
}

TEST(ReplicaMap, ALateHeartbeatDoesNotMakeALoneSurvivorsInputReplicated) {
  TestCluster c;
  c.add_commit();
  Commit input = *c.record.commit;
  input.round = Round();
  input.replicated = false;
  c.record.commit = std::make_shared<Commit>(std::move(input));
  EXPECT_TRUE(c.snapshot().replicas.with_holders(c.record.commit)->replicated);
  c.record.version += 1;
  for (const int machine : {0, 1, 3}) c.heartbeats[machine].version = c.record.version;
  EXPECT_FALSE(c.snapshot().replicas.with_holders(c.record.commit)->replicated);
}

}  // namespace
}  // namespace bw
