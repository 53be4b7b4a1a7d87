#include "coordinator_rig.hpp"

namespace bw {
namespace {

// Each machine's blocks take a second for each iteration, except that m1's take `seconds_on_m1`.
void set_load(TestCluster& c, float seconds_on_m1) {
  for (auto& [machine, heartbeat] : c.heartbeats) {
    const float seconds = machine == 1 ? seconds_on_m1 : 1;
    heartbeat.progress.load = Load{3 * seconds, 3 * seconds, seconds, 100};
    heartbeat.processors = {1.0F, true};
    for (int block = 3 * machine; block < 3 * machine + 3; ++block)
      heartbeat.costs.push_back({BlockId(block), seconds});
  }
}

void starve_m1(TestCluster& c) {
  set_load(c, 1);
  c.heartbeats[1].processors.share = 0.1F;
}

// What the planner does in ten seconds of decisions.
std::string observe(TestCluster& c) {
  const CheckpointDriver checkpoints(c.context.now, CheckpointPolicy({}, 1e6));
  MovePlanner planner(c.host, c.standings, checkpoints, c.context.now);
  for (int decision = 0; decision < 100; ++decision, c.pass(100ms)) {
    const ClusterSnapshot cluster = c.snapshot();
    planner.observe(cluster);
    if (const std::optional<EpochChange> change = planner.evict_straggler(cluster)) {
      EXPECT_EQ(change->kind, EpochChange::Kind::move);
      return change->why.substr(0, 2) + " is evicted";
    }
    if (!planner.move_pays(cluster)) continue;
    Record next = c.record;
    planner.move_blocks(cluster, next);
    return next.counters.blocks_moved > 0 && next.view->epoch > c.view->epoch ? "move" : "in vain";
  }
  return "nothing";
}

TEST(MovePlanner, MovesHotBlocksAndEvictsAStarvedMachine) {
  check_rows<std::string>({{"no load is known", {}, "nothing"},
                           {"an even load", [](TestCluster& c) { set_load(c, 1); }, "nothing"},
                           {"hot blocks", [](TestCluster& c) { set_load(c, 10); }, "move"},
                           {"hot blocks during a replay",
                            [](TestCluster& c) {
                              set_load(c, 10);
                              c.record.replayed = c.heartbeats[2].progress.recovering = true;
                            },
                            "nothing"},
                           {"a starved machine", starve_m1, "m1 is evicted"},
                           {"its blocks could not be replayed",
                            [](TestCluster& c) {
                              starve_m1(c);
                              c.heartbeats[2].progress.can_replay = false;
                            },
                            "nothing"},
                           {"its blocks could not be restored",
                            [](TestCluster& c) {
                              starve_m1(c);
                              c.add_commit();
                              c.on_every_machine([](Heartbeat& one) { one.holds.clear(); });
                            },
                            "nothing"}},
                          observe);
}

}  // namespace
}  // namespace bw
