// Promise 244: a machine is let go only once two that stay have all that it held.

#include "stories/loss_story.hpp"

namespace bw::sim::losses {
namespace {

struct CopyCounter : Observer {
  explicit CopyCounter(World& world) : world(world) { world.add_observer(*this); }

  void on_record(const Record* before, const Record& after) override {
    const NodeInstanceId leaver = world.machines[2].nodes().empty()
                                      ? NodeInstanceId()
                                      : world.machines[2].node()->info.instance;
    if (!after.view->has_left(leaver) || before->view->has_left(leaver)) return;
    for (const Shard& shard : after.commit->shards) {
      for (const std::size_t i : {0, 1}) EXPECT_TRUE(world.machines[i].disk.keeps(shard.manifest));
    }
  }

  World& world;
};

// One of three machines gets notice, while the disk of another hangs.
EventCounts leave_while_a_disk_hangs(Duration hang) {
  Scenario scenario = plain_job(3);
  scenario.faults.push_back({.kind = "notice-to-one", .wait = 5s, .machine = 2, .lasts = 30s});
  scenario.faults.push_back(
      {.kind = "hung-disk", .wait = 5s, .trigger = "notice", .machine = 1, .lasts = hang});
  sim::Run run(scenario, false);
  CopyCounter counter(run.world());
  const RunResult result = run.finish();
  EXPECT_FALSE(result.violation) << result.violation->text;
  return result.events;
}

TEST(Leaving, AMachineThatIsOutOfTimeStillWaitsForTheSecondCopy) {
  EXPECT_EQ(leave_while_a_disk_hangs(16s)["gone:left"], 1);
}

TEST(Leaving, ItIsNotLetGoIfThatCopyIsNotMadeWithinItsGrace) {
  EXPECT_EQ(leave_while_a_disk_hangs(25s)["gone:left"], 0);
}

}  // namespace
}  // namespace bw::sim::losses
