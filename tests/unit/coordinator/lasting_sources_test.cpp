// Who retrieves the lasting copy, and when a job gives up on it.

#include "coordinator_rig.hpp"
#include "known_issue.hpp"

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

// The RecoveryPlanner asks this of the members together with the newcomers, here m2 and m3.
TEST(LastingSources, ANewcomerIsAdmittedToTryAShardThatIsMissing) {
  TestCluster c;
  keep_only_the_lasting_copy(c);
  const Shard& shard = c.record.commit->shards.front();
  for (const int machine : {0, 1})
    c.heartbeats[machine].store.lasting.unretrievable = {shard.manifest};
  const bool can_be_had = c.snapshot().replicas.can_be_had(shard);
  known_issue("a-late-machine-with-the-mount-is-not-asked-for-the-copy",
              [&] { EXPECT_TRUE(can_be_had); });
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
  c.heartbeats[0].takes_replicas = true;
  EXPECT_FALSE(goes_back_within(10s));
  EXPECT_TRUE(goes_back_within(20s));
}

}  // namespace
}  // namespace bw
