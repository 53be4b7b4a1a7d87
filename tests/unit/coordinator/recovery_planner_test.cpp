#include "coordinator_rig.hpp"

namespace bw {
namespace {

// Evicts the silent machines. Returns the last event, and where the restored blocks have gone.
std::string recover(TestCluster& c, const Slowness& slowness = {}) {
  RecoveryPlanner planner(c.host);
  const ClusterSnapshot cluster = c.snapshot();
  EpochChange change(c.record);
  for (const MachineId machine : cluster.absences.silent) change.evict(machine, "is silent");
  if (c.record.start_over) change.roll_back("restart");
  const std::optional<Record> next = planner.plan(cluster, std::move(change), {slowness});
  if (planner.is_paused()) return "pause for " + std::to_string(count_blocks(planner.missing()));
  if (!next) return "nothing";

  EXPECT_EQ(next->generation, c.record.generation + 1);
  std::set<MachineId> homes;
  std::uint32_t restored = 0;
  for (const Placement::Range& range : next->view->placement.ranges) {
    if (range.since != c.view->epoch + 1) continue;
    homes.insert(range.worker.machine);
    restored += range.blocks.size();
  }
  return std::string(name_of(c.notes.back().event)) + " " + std::to_string(restored) + " on " +
         names_of({homes.begin(), homes.end()}) + (next->commit ? "" : " from the input");
}

TEST(RecoveryPlanner, RestoresLostBlocksOrPauses) {
  const auto commit_and_kill = [](std::vector<int> victims, void (*then)(TestCluster&) = nullptr) {
    return [=](TestCluster& c) {
      c.add_commit();
      c.kill(victims);
      if (then != nullptr) then(c);
    };
  };
  check_rows<std::string>(
      {{"healthy", {}, "nothing"},
       {"no commit", [](TestCluster& c) { c.kill({3}); }, "replay 3 on m0 m1 m2 from the input"},
       {"one death", commit_and_kill({3}), "replay 3 on m0 m1 m2"},
       {"one holder of each shard is left", commit_and_kill({1, 3}), "replay 6 on m0 m2"},
       {"both holders of a shard", commit_and_kill({1, 2}), "pause for 3"},
       {"a node may yet find it on its disk",
        commit_and_kill({1, 2}, [](TestCluster& c) { c.heartbeats[3].checking = true; }),
        "nothing"},
       {"the operator gives up the commit",
        commit_and_kill({1, 2},
                        [](TestCluster& c) { c.record.start_over = StartOver::on_machines_left; }),
        "rollback 12 on m0 m3 from the input"},
       {"a failing disk gets no blocks",
        commit_and_kill({3}, [](TestCluster& c) { c.heartbeats[1].store_failing = true; }),
        "replay 3 on m0 m2"},
       {"nor does a machine that was partitioned",
        commit_and_kill({3}, [](TestCluster& c) { c.cut_off(0); }), "replay 3 on m1 m2"},
       {"a restore has lost its sources",
        [](TestCluster& c) {
          c.add_commit();
          c.on_every_machine([](Heartbeat& one) { one.holds.erase(TestCluster::manifest_of(1)); });
          c.heartbeats[1].needs = {c.manifest_of(1)};
        },
        "pause for 3"}},
      [](TestCluster& c) { return recover(c); });
}

TEST(RecoveryPlanner, RollsBackIfTheJobAsksForThat) {
  TestCluster c({.machines = 4, .recovery = Recovery::rollback});
  c.add_commit();
  c.kill({3});
  EXPECT_EQ(recover(c), "rollback 12 on m0 m1 m2");
}

TEST(RecoveryPlanner, GivesASlowMachineNoLostBlocks) {
  TestCluster c;
  c.add_commit();
  c.kill({3});
  EXPECT_EQ(recover(c, {{MachineId(2), 4.0}}), "replay 3 on m0 m1");
}

}  // namespace
}  // namespace bw
