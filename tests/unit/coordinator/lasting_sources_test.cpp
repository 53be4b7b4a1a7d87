// Who retrieves the lasting copy, and when a job gives up on it.

#include "coordinator_rig.hpp"

namespace bw {
namespace {

// No machine has a replica of the commit, which is in the lasting place.
void keep_only_the_lasting_copy(TestCluster& c) {
  c.add_commit();
  Commit lasting = *c.record.commit;
  for (const Shard& shard : lasting.shards) lasting.copy.indexes[shard.manifest] = {};
  c.record.lasting = std::make_shared<Commit>(std::move(lasting));
  for (auto& [machine, heartbeat] : c.heartbeats) heartbeat.holds.clear();
}

TEST(LastingSources, OthersTryAShardThatTwoMachinesCannotRead) {
  TestCluster c;
  keep_only_the_lasting_copy(c);
  const Shard& shard = c.record.commit->shards.front();
  for (const int machine : {0, 1})
    c.heartbeats[machine].store.lasting.unretrievable = {shard.manifest};
  c.heartbeats[2].store.lasting.unretrievable = {TestCluster::manifest_of(1)};
  c.pass(1s);
  EXPECT_EQ(c.snapshot().replicas.sources().retrievers(shard), machine_ids({3, 0, 1}));
}

// The RecoveryPlanner asks this of the members together with the newcomers, here m3.
TEST(LastingSources, ANewcomerIsAdmittedToTryAShardThatIsMissing) {
  TestCluster c;
  keep_only_the_lasting_copy(c);
  const Shard& shard = c.record.commit->shards.front();
  for (const int machine : {0, 1})
    c.heartbeats[machine].store.lasting.unretrievable = {shard.manifest};
  const ClusterSnapshot cluster = c.snapshot();
  EXPECT_FALSE(cluster.replicas.can_be_had(shard));
  View earlier = cluster.view;
  earlier.members.pop_back();
  Record without_m3 = c.record;
  without_m3.view = std::make_shared<View>(earlier);
  EXPECT_TRUE(ReplicaMap(cluster.detector, cluster.standings, cluster.view, without_m3, cluster.now)
                  .can_be_had(shard));
}

TEST(LastingSources, AMachineWithoutTheFolderIsNoWitnessOfALoss) {
  TestCluster c;
  keep_only_the_lasting_copy(c);
  c.record.lasting_folder = FolderId(1);
  const Shard& shard = c.record.commit->shards.front();
  for (const int machine : {0, 1, 2}) {
    c.heartbeats[machine].store.lasting = {.unretrievable = {shard.manifest},
                                           .folder = {FolderId(1), "/shared/lasting"}};
  }
  c.pass(1s);
  EXPECT_TRUE(c.snapshot().replicas.can_be_had(shard));
  EXPECT_EQ(c.snapshot().replicas.sources().retrievers(shard), machine_ids({3}));
}

TEST(LastingSources, OnlyAFailedReadCountsAgainstACopy) {
  TestCluster c;
  keep_only_the_lasting_copy(c);
  Commit twice_set_aside = *c.record.lasting;
  twice_set_aside.copy.times_set_aside = 2;
  c.record.lasting = std::make_shared<Commit>(twice_set_aside);
  const auto is_kept_by_a_redo = [&] {
    c.pass(1s);
    Record next = c.record;
    begin_lineage(c.snapshot(), {EpochChange::Origin::Cause::loss, nullptr}, next);
    return next.names_a_copy();
  };
  EXPECT_TRUE(is_kept_by_a_redo());
  c.heartbeats[0].store.lasting.unretrievable = {c.record.commit->shards.front().manifest};
  EXPECT_FALSE(is_kept_by_a_redo());
}

TEST(LastingSources, AJobDoesNotGiveUpACopyForWhichNoDiskHasRoom) {
  TestCluster c({.machines = TestCluster::machines, .on_loss = OnLoss::redo});
  const_cast<detail::Plan&>(c.context.plan).rereadable.emplace();
  keep_only_the_lasting_copy(c);
  LossPolicy losses;
  const auto goes_back_within = [&](Duration time) {
    for (; time > 0s; time -= 1s) {
      c.pass(1s);
      losses.observe(c.snapshot(), {.is_paused = true, .ledger_works = true});
    }
    EpochChange change(c.record);
    losses.redo_if_due(c.snapshot(), change);
    return change.origin.has_value();
  };
  for (auto& [machine, heartbeat] : c.heartbeats) heartbeat.takes_replicas = false;
  EXPECT_FALSE(goes_back_within(1min));
  EXPECT_FALSE(losses.time_left());
  c.heartbeats[0].takes_replicas = true;
  EXPECT_FALSE(goes_back_within(10s));
  EXPECT_TRUE(goes_back_within(20s));
}

}  // namespace
}  // namespace bw
