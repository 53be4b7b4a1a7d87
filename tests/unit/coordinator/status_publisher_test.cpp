#include "coordinator_rig.hpp"

namespace bw {
namespace {

struct Published {
  explicit Published(TestCluster& c) : c(c), publisher(c.host, c.record) {}

  const CoordinatorStatus& publish(const BlockRanges& missing = {}) {
    publisher.publish(c.snapshot(), {missing, false, {}, checkpoints});
    return c.host.statuses.back();
  }

  TestCluster& c;
  const CheckpointDriver checkpoints{Time(), CheckpointPolicy({}, 1e6)};
  StatusPublisher publisher;
};

TEST(StatusPublisher, SaysWhatStateTheJobIsIn) {
  const auto restore = [](TestCluster& c) { c.heartbeats[1].progress.recovering = true; };
  check_rows<JobState>(
      {{"healthy", {}, JobState::running},
       {"no placement yet", [](TestCluster& c) { c.view->placement = {}; }, JobState::starting},
       {"a silent machine", [](TestCluster& c) { c.kill({3}); }, JobState::recovering},
       {"blocks are loaded or moved", restore, JobState::running},
       {"blocks are replayed",
        [&](TestCluster& c) {
          restore(c);
          c.record.replayed = true;
        },
        JobState::recovering},
       {"no room", [](TestCluster& c) { c.heartbeats[1].progress.spill_error = "full"; },
        JobState::paused},
       {"done", [](TestCluster& c) { c.record.outcome = Outcome{OutcomeKind::done}; },
        JobState::done},
       {"bad input", [](TestCluster& c) { c.record.outcome = Outcome{OutcomeKind::bad_input}; },
        JobState::failed}},
      [](TestCluster& c) { return Published(c).publish().state; });
}

TEST(StatusPublisher, WritesNewsAtOnceAndOtherwiseAtIntervals) {
  TestCluster c;
  Published published(c);
  EXPECT_EQ(published.publish().sequence, 1);
  EXPECT_EQ(published.publish().sequence, 1);
  c.pass(Timeouts::status_interval);
  EXPECT_EQ(published.publish().sequence, 2);
  EXPECT_EQ(published.publish({c.blocks_of(1)}).state, JobState::paused);
}

TEST(StatusPublisher, ShowsNoProgressWhileAMemberHasNotReported) {
  TestCluster c;
  c.add_commit();
  c.heartbeats[1].progress.generation = Generation(4);
  EXPECT_EQ(Published(c).publish().round, c.record.commit->round);
}

}  // namespace
}  // namespace bw
