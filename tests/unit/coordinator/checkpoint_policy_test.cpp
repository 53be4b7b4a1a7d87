#include <gtest/gtest.h>

#include "protocol/coordinator/checkpoint_driver.hpp"

namespace bw {
namespace {

using namespace std::chrono_literals;

constexpr double guess = 40e6;  // bytes a second

CheckpointPolicy::Size megabytes(double count) {
  return {static_cast<std::uint64_t>(count * 1e6), 3};
}

// Lets the job run until a checkpoint is due, or for `limit`. Returns for how long it ran.
Seconds run_until_due(CheckpointPolicy& policy, CheckpointPolicy::Size size, Seconds limit = 1h) {
  Seconds ran{};
  for (; ran < limit && !policy.is_due(size, /*unsaved_rounds=*/1000); ran += 10ms)
    policy.on_running(10ms);
  return ran;
}

void commit_costing(CheckpointPolicy& policy, CheckpointPolicy::Size size, Seconds cost) {
  policy.on_commit({.bytes = size.bytes, .latency = cost, .age = cost, .replication = cost / 2});
}

TEST(CheckpointPolicy, TheIntervalFollowsWhatTheLastCommitCost) {
  struct Row {
    Seconds cost, min_gap, max_gap;  // from one commit to the next
  };
  for (const Row row : {Row{200ms, 10s, 12s},    // a fiftieth of the run
                        Row{2s, 45s, 60s},       // once a minute
                        Row{5500ms, 55s, 60s},   // still, since that is under a tenth
                        Row{20s, 200s, 201s},    // a tenth
                        Row{200s, 600s, 801s}})  // begun every ten minutes
  {
    CheckpointPolicy policy({}, guess);
    commit_costing(policy, megabytes(256), row.cost);
    const Seconds gap = run_until_due(policy, megabytes(256)) + row.cost;
    EXPECT_GE(gap, row.min_gap) << row.cost.count();
    EXPECT_LE(gap, row.max_gap) << row.cost.count();
  }
}

TEST(CheckpointPolicy, ACautiousGuessDoesNotPutOffTheFirstCommitBeyondAMinute) {
  for (const double size : {256, 1000}) {
    CheckpointPolicy policy({}, guess);
    EXPECT_LT(run_until_due(policy, megabytes(size)), 55s) << size;
  }
  CheckpointPolicy policy({}, guess);
  EXPECT_GT(run_until_due(policy, megabytes(12'000)), 500s);  // too dear at any likely speed
}

TEST(CheckpointPolicy, OneStalledCommitDoesNotSetThePriceButTwoDo) {
  CheckpointPolicy policy({}, guess);
  commit_costing(policy, megabytes(256), 1s);
  commit_costing(policy, megabytes(256), 40s);
  EXPECT_LT(policy.cost(megabytes(256)), 1100ms);
  commit_costing(policy, megabytes(256), 40s);
  EXPECT_GT(policy.cost(megabytes(256)), 40s);
  EXPECT_LT(policy.cost(megabytes(25.6)), 4100ms);
}

TEST(CheckpointPolicy, WorkThatWasThrownAwayCountsTowardTheNextCommit) {
  CheckpointPolicy policy({}, guess);
  policy.on_running(40s);
  policy.on_failure();
  policy.on_rollback();
  EXPECT_EQ(policy.history().unsaved, 0s);
  const Seconds ran = run_until_due(policy, megabytes(256));
  EXPECT_GT(ran, 1s);
  EXPECT_LT(ran, 15s);
}

// The census with one death: a commit would only slow the rest of a short run.
TEST(CheckpointPolicy, OneReplayChangesNothing) {
  CheckpointPolicy calm({}, guess);
  CheckpointPolicy struck({}, guess);
  struck.on_failure();
  EXPECT_EQ(run_until_due(struck, megabytes(500)), run_until_due(calm, megabytes(500)));
}

TEST(CheckpointPolicy, ACommitComesToFitBetweenFailuresWhateverItIsGuessedToCost) {
  for (const double size : {32, 256, 100'000}) {
    CheckpointPolicy policy({}, guess);
    int failures = 0;
    for (; run_until_due(policy, megabytes(size), 8s) > 4s && failures < 100; ++failures) {
      policy.on_failure();
      policy.on_rollback();
    }
    EXPECT_LE(failures, 4) << size;
  }
}

TEST(CheckpointPolicy, CommitsSpreadOutAgainOnceFailuresStop) {
  CheckpointPolicy policy({}, guess);
  for (int i = 0; i < 10; ++i) {
    policy.on_running(8s);
    policy.on_failure();
  }
  const auto next_interval = [&] {
    commit_costing(policy, megabytes(256), 1s);
    return run_until_due(policy, megabytes(256));
  };
  EXPECT_LT(next_interval(), 5s);
  policy.on_running(2h);
  EXPECT_GT(next_interval(), 45s);
}

TEST(CheckpointPolicy, ASuccessorGoesOnFromTheHistory) {
  CheckpointPolicy first({}, guess);
  commit_costing(first, megabytes(256), 200ms);
  first.on_running(9s);
  CheckpointPolicy second(from_bytes<CheckpointHistory>(to_bytes(first.history())), guess);
  EXPECT_LT(run_until_due(second, megabytes(256)), 3s);
}

Record record_of(std::uint64_t generation, std::uint64_t commits) {
  return {.generation = Generation(generation),
          .view = std::make_shared<View>(),
          .counters = {.commits = commits}};
}

TEST(CheckpointDriver, TimesACheckpointFromAskingToItsCommit) {
  CheckpointDriver driver(0s, CheckpointPolicy({}, guess));
  const CheckpointDriver::Situation situation{.size = megabytes(100)};
  driver.advance_clock(1h, /*is_running=*/false);
  driver.consider(situation, {.slowest = Round(4)});
  EXPECT_FALSE(driver.is_open());

  driver.advance_clock(1h + 60s, true);
  driver.consider(situation, {.slowest = Round(4)});
  EXPECT_EQ(driver.checkpoint().stage, Checkpoint::Stage::asking);
  driver.on_answers(Round(6));
  EXPECT_EQ(driver.checkpoint(), (Checkpoint{Checkpoint::Stage::saving, Round(6)}));
  driver.advance_clock(1h + 65s, true);
  driver.on_progress({.slowest = Round(6)}, std::nullopt);
  driver.advance_clock(1h + 66s, true);
  driver.on_progress({.slowest = Round(7)}, 50'000'000);
  driver.advance_clock(1h + 67s, true);
  driver.on_record(record_of(1, 0), record_of(2, 1));

  EXPECT_EQ(driver.checkpoint(), Checkpoint());
  EXPECT_EQ(driver.policy().history().latency, 7s);
  EXPECT_EQ(driver.policy().history().unsaved, 2s);
  EXPECT_NEAR(driver.policy().cost(megabytes(100)).count(), 4, 0.1);
}

TEST(CheckpointDriver, AsksDuringAReplayAndStopsAwaitingWindowsIfFailuresRecur) {
  const auto checkpoint_after = [](int failures, Duration since_commit) {
    CheckpointPolicy policy({}, guess);
    for (int i = 1; i < failures; ++i) {
      policy.on_running(10s);
      policy.on_failure();
      policy.on_commit({});
    }
    policy.on_running(since_commit);
    policy.on_failure();
    CheckpointDriver driver(0s, policy);
    driver.consider({.has_windows = true, .size = megabytes(3)},
                    {.slowest = Round(4), .recovering = true});
    EXPECT_TRUE(driver.is_open());
    return driver.checkpoint();
  };
  EXPECT_TRUE(checkpoint_after(1, 10s).between_windows);
  EXPECT_TRUE(checkpoint_after(3, 1s).between_windows);
  EXPECT_FALSE(checkpoint_after(3, 10s).between_windows);
}

TEST(CheckpointDriver, OpensACheckpointOnlyWhenOneIsWantedAndPossible) {
  using Stage = Checkpoint::Stage;
  struct Row {
    CheckpointDriver::Situation situation;
    Progress total;
    Checkpoint expected;
  };
  const Progress under_way{.slowest = Round(4)};
  for (const Row& row : std::vector<Row>{
           {{}, under_way, {}},
           {{.can_save = false, .urgent = true}, under_way, {Stage::never}},
           {{.required = true}, {}, {Stage::asking}},
           {{.required = true}, {.finished = true}, {}},
           {{.urgent = true}, under_way, {.stage = Stage::asking, .urgent = true}},
           {{.to_move = true}, under_way, {.stage = Stage::asking, .hold = true}},
           {{.at_risk = true}, under_way, {Stage::asking}},
           {{.at_risk = true, .committed = Round(4)}, under_way, {}},
           {{.at_risk = true}, {.slowest = Round(4), .recovering = true}, {Stage::asking}},
           {{.at_risk = true}, {.slowest = Round(0), .recovering = true}, {}}}) {
    CheckpointDriver driver(0s, CheckpointPolicy({}, guess));
    driver.consider(row.situation, row.total);
    EXPECT_EQ(driver.checkpoint(), row.expected);
  }
}

}  // namespace
}  // namespace bw
