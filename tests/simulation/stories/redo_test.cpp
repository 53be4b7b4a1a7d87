// What a job with `--on-loss redo` does when it loses every holder of something that it has saved.

#include "stories/loss_story.hpp"

namespace bw::sim::losses {
namespace {

TEST(Redo, AJobPausesForTwentySecondsAndThenFinishesByItself) {
  Story story(plain_job(5), 100, lose_a_shard);
  EXPECT_TRUE(story.record().is_done());
  EXPECT_EQ(story.record().lineage.number, 1);
  EXPECT_GE(story.waited, 20s);
  EXPECT_LT(story.waited, 25s);
}

TEST(Redo, ALongJobWaitsForATenthOfWhatItWouldLose) {
  Story story(plain_job(4, 10min), 100, lose_a_shard);
  const Seconds on_half_of_the_machines = 2 * story.struck_at;
  EXPECT_NEAR(Seconds(story.waited) / on_half_of_the_machines, 0.1, 0.01);
}

TEST(Redo, AJobThatIsToWaitDoesSo) {
  Scenario scenario = plain_job(5);
  scenario.settings.on_loss = OnLoss::wait;
  Story story(scenario, 100, lose_a_shard_for(3min));
  EXPECT_TRUE(story.record().is_done());
  EXPECT_EQ(story.record().lineage.number, 0);
}

TEST(Redo, HoldersThatReturnInTimeLoseNothing) {
  EXPECT_EQ(Story(plain_job(5), 100, lose_a_shard_for(15s)).record().lineage.number, 0);
}

TEST(Redo, HoldersThatReturnSoonAfterwardsBringTheOldCommitBack) {
  Story story(plain_job(5), 140, lose_a_shard_for(28s));
  EXPECT_TRUE(story.record().is_done());
  EXPECT_EQ(story.events["redo"], 1);
  EXPECT_EQ(story.events["reinstate"], 1);
}

// It takes a few seconds to replace the old coordinator, and to find the others silent.
TEST(Redo, ANewFleetDoesNotWaitAgainForHoldersThatHaveLongBeenSilent) {
  Scenario scenario = plain_job(6);
  scenario.hardware.spares = scenario.settings.machines = 3;
  scenario.settings.has_lasting_place = true;
  for (const Duration gap : {1s, 60s}) {
    Story story(scenario, 60, [gap](Story& story, const Commit&) {
      World& world = story.world;
      ++world.lasting.down;  // so that the copy lags
      world.timeline.after(4s, [&world, gap] {
        --world.lasting.down;
        for (Machine& machine : world.machines) {
          if (!machine.up()) world.timeline.after(gap, [&machine] { machine.boot(); });
          machine.lose_power();
        }
      });
    });
    EXPECT_TRUE(story.record().is_done());
    EXPECT_EQ(story.events["pause"], 1);
    EXPECT_GT(story.events["retrieval"], 0);
    const Duration since_turnover = story.waited - 4s;
    EXPECT_GT(since_turnover, 20s - Timeouts::status_interval);
    EXPECT_LT(since_turnover, std::max<Duration>(21s, gap + 10s));
  }
}

// In the first, a machine that had long been up reaches the ledger only after the holder has died.
// In the second, the old coordinator commits once more after its last status.
TEST(Redo, OnlyASilenceThatIsProvedShortensThePause) {
  for (const std::uint64_t seed : {15037911196, 25037910890}) {
    const RunResult result = sim::Run(draw_scenario(seed), false).finish();
    EXPECT_FALSE(result.violation) << result.violation->text;
  }
}

// Every machine is a side of its own, so none can finish, and all can write to the ledger.
TEST(Redo, NothingIsGivenUpWhileItsHoldersReachTheLedger) {
  Story story(plain_job(5), 100, [](Story& story, const Commit&) {
    const Action heal =
        story.world.network.partition([](const Process& from, const Machine& to, const Process*) {
          return &from.machine != &to;
        });
    story.world.timeline.after(3min, heal);
  });
  EXPECT_TRUE(story.record().is_done());
  EXPECT_GT(story.events["holder-sign"], 20);
  EXPECT_EQ(story.record().lineage.number, 0);
}

TEST(Redo, ALargeJobDoesNothingAgainForTwoHoldersOfEachOfSeveralStripes) {
  Story story(job_in_stripes(64), 300, [](Story& story, const Commit& commit) {
    for (const LogId stripe : {LogId(1), LogId(4), LogId(7)}) {
      const std::vector<Machine*> holders = story.holders_of(commit.stripes.at(stripe));
      for (Machine* holder : {holders.at(0), holders.at(1)}) holder->lose_power();
    }
  });
  EXPECT_TRUE(story.record().is_done());
  EXPECT_GT(story.record().counters.recoveries, 0);
  EXPECT_EQ(story.events["pause"], 0);
}

TEST(Redo, TheEdgeOfACommitIsKeptWithItsOutput) {
  Scenario scenario = job_in_stripes(16);
  scenario.settings.commit_every = 60;
  Story story(scenario, 60, [](Story&, const Commit& commit) {
    EXPECT_TRUE(std::ranges::includes(commit.shards.at(0).holders, commit.output.holders));
  });
  EXPECT_GT(story.struck_at, Time());
}

TEST(Redo, AJobThatLosesAWholeStripeComputesItsOutputAgain) {
  Story story(job_in_stripes(16), 60, [](Story& story, const Commit& commit) {
    for (Machine* holder : story.holders_of(commit.stripes.at(LogId(2)))) holder->lose_power();
  });
  EXPECT_TRUE(story.record().is_done());
  EXPECT_EQ(story.record().lineage.number, 1);
}

}  // namespace
}  // namespace bw::sim::losses
