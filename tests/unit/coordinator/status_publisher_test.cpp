#include "coordinator_rig.hpp"

namespace bw {
namespace {

struct Published {
  explicit Published(TestCluster& c, const std::vector<Wait>& earlier = {})
      : c(c), publisher(c.host, c.record, earlier) {}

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

using Charges = std::vector<std::tuple<int, std::uint32_t, long>>;  // in milliseconds

Charges charges_for_a_second(TestCluster& c, const std::vector<Wait>& earlier = {}) {
  Published published(c, earlier);
  published.publish();
  c.pass(1s);
  Charges charges;
  for (const auto& [machine, step, seconds] : published.publish().waits)
    charges.emplace_back(machine.value, step, std::lround(seconds * 1000));
  return charges;
}

TEST(StatusPublisher, ChargesIdleTimeToTheMachinesThatHoldTheOthersUp) {
  const auto lag = [](TestCluster& c) {
    c.heartbeats[1].output.rank = 1;
    c.heartbeats[2].output.rank = 0;
  };
  check_rows<Charges>(
      {{"nobody works", {}, {}},
       {"all work",
        [](TestCluster& c) {
          for (int i = 0; i < 4; ++i) c.heartbeats[i].callbacks.step = 5;
        },
        {}},
       {"one works", [](TestCluster& c) { c.heartbeats[1].callbacks.step = 5; }, {{1, 5, 750}}},
       {"two replicas lag", lag, {{2, Wait::taking_output, 1000}}},
       {"the writer has caught up",
        [&](TestCluster& c) {
          lag(c);
          c.heartbeats[2].output.synced.emplace();
        },
        {{1, Wait::taking_output, 1000}}},
       {"replicas lag while one works",
        [&](TestCluster& c) {
          lag(c);
          c.heartbeats[0].callbacks.step = 5;
        },
        {{0, 5, 750}}},
       {"one dies in a callback",
        [](TestCluster& c) {
          c.heartbeats[3].callbacks.step = 5;
          c.kill({3});
        },
        {{3, Wait::silent, 1000}}}},
      [](TestCluster& c) { return charges_for_a_second(c); });
}

TEST(StatusPublisher, AddsToTheWaitsOfAnEarlierCoordinator) {
  TestCluster c;
  c.heartbeats[1].callbacks.step = 5;
  EXPECT_EQ(charges_for_a_second(c, {{MachineId(2), 7, 2}, {MachineId(1), 5, 1.5}}),
            (Charges{{1, 5, 2250}, {2, 7, 2000}}));
}

}  // namespace
}  // namespace bw
