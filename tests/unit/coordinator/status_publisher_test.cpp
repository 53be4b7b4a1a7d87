#include "coordinator_rig.hpp"

namespace bw {
namespace {

struct Published {
  explicit Published(TestCluster& c) : c(c), publisher(c.host, c.record) {}

  const CoordinatorStatus& publish(const BlockRanges& missing = {}) {
    publisher.publish(c.snapshot(), {.missing = missing, .checkpoints = checkpoints});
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

TEST(StatusPublisher, SaysWhatAJobThatStandsStillWaitsFor) {
  check_rows<std::string>(
      {{"nothing else is known", {}, "m0, m1, m2, m3 to finish round 6"},
       {"one is behind", [](TestCluster& c) { c.heartbeats[2].progress.slowest = Round(4); },
        "m2 to finish round 5"},
       {"a restore", [](TestCluster& c) { c.heartbeats[1].needs = {c.manifest_of(0)}; },
        "m1 to read or fetch saved blocks"},
       {"an old heartbeat",
        [](TestCluster& c) { c.heartbeats[3].progress.generation = Generation(4); },
        "m3 to answer"}},
      [](TestCluster& c) {
        Published published(c);
        EXPECT_EQ(published.publish().waiting_for, "");
        c.pass(Timeouts::standstill);
        const std::string waiting_for = published.publish().waiting_for;
        c.heartbeats[0].callbacks.busy_seconds += 1;
        c.pass(Timeouts::standstill);
        EXPECT_EQ(published.publish().waiting_for, "");
        return waiting_for;
      });
}

}  // namespace
}  // namespace bw
