// A pause names exactly what is missing, and lasts for as long as its cause.

#include "stories/loss_story.hpp"

namespace bw::sim::losses {
namespace {

void cut_off(Story& story, const std::vector<Machine*>& machines, Duration time) {
  const auto is_cut = [machines](const Process& from, const Machine& to, const Process*) {
    return &from.machine != &to &&
           std::ranges::count(machines, &from.machine) + std::ranges::count(machines, &to) > 0;
  };
  story.world.timeline.after(time, story.world.network.partition(is_cut));
}

// The holders restart before a dead coordinator is replaced, and are none of its
// successors.
TEST(Pause, ARestartedHolderIsAwaitedUnderALongTimeout) {
  Scenario scenario = plain_job(12);
  scenario.settings.timeouts.failure = 120s;
  scenario.hardware.fixed_ports = false;
  Story story(scenario, 100, [](Story& story, const Commit& commit) {
    story.world.machine_named(story.record().view->coordinator.name).lose_power();
    lose_a_shard_for(5s)(story, commit);
  });
  EXPECT_TRUE(story.record().is_done());
  EXPECT_EQ(story.record().lineage.number, 0);
}

TEST(Pause, SoIsOneThatRestartsDuringThePauseAndIsCutOff) {
  Scenario scenario = plain_job(12);
  scenario.settings.timeouts.failure = 60s;
  Story story(scenario, 100, [](Story& story, const Commit& commit) {
    lose_a_shard_for(16s)(story, commit);
    cut_off(story, story.holders_of(commit.shards.back()), 3min);
  });
  EXPECT_TRUE(story.record().is_done());
  EXPECT_GT(story.events["holder-sign"], 0);
  EXPECT_EQ(story.record().lineage.number, 0);
}

// As when their round trips suddenly take longer than a connection or a call of the ledger may.
TEST(Pause, SoAreHoldersThatOnlyAnswerProbes) {
  Story story(plain_job(5), 100, [](Story& story, const Commit& commit) {
    const std::vector<Machine*> holders = story.holders_of(commit.shards.back());
    const Action heal = story.world.network.partition(
        [holders](const Process& from, const Machine& to, const Process* receiver) {
          return receiver != nullptr && &from.machine != &to &&
                 std::ranges::count(holders, &from.machine) + std::ranges::count(holders, &to) > 0;
        });
    for (Machine* holder : holders) ++holder->partition_from_ledger;
    story.world.timeline.after(1min, [=] {
      heal();
      for (Machine* holder : holders) --holder->partition_from_ledger;
    });
  });
  EXPECT_TRUE(story.record().is_done());
  EXPECT_GT(story.events["pause"], 0);
  EXPECT_EQ(story.record().lineage.number, 0);
}

std::vector<Hash> named_by_status(const Story& story) {
  std::vector<Hash> named;
  for (const Shard* part :
       missing_parts(*story.world.ledger.coordinator_status(), *story.record().commit))
    named.push_back(part->manifest);
  return named;
}

// In a job of this size, the plan state has a shard of its own.
const Shard& shard_of_plan_state(const Commit& commit) {
  const auto found =
      std::ranges::find(commit.shards, BlockRanges{{BlockId(24), BlockId(25)}}, &Shard::blocks);
  return commit.shards.at(found - commit.shards.begin());
}

TEST(Pause, TheStatusNamesALostPlanStateAndItsHoldersAreAwaited) {
  std::vector<Hash> named;
  Hash lost;
  Story story(plain_job(32), 100, [&](Story& story, const Commit& commit) {
    lost = shard_of_plan_state(commit).manifest;
    const std::vector<Machine*> holders = story.holders_of(shard_of_plan_state(commit));
    cut_off(story, holders, 1min);
    story.world.timeline.after(15s, [&] { named = named_by_status(story); });
  });
  EXPECT_EQ(named, std::vector{lost});
  EXPECT_TRUE(story.record().is_done());
  EXPECT_EQ(story.record().lineage.number, 0);
}

TEST(Pause, TheStatusNamesALostStripe) {
  std::vector<Hash> named;
  Hash lost;
  const Story story(
      job_in_stripes(16), 60,
      [&](Story& story, const Commit& commit) {
        for (Machine* holder : story.holders_of(commit.stripes.at(LogId(2)))) holder->lose_power();
        story.world.timeline.after(15s, [&] {
          lost = story.record().commit->stripes.at(LogId(2)).manifest;
          named = named_by_status(story);
        });
      },
      40s);
  EXPECT_EQ(named, std::vector{lost});
}

// The job is not closed, so the two machines that restart only hold replicas.
TEST(Pause, APauseForRoomIsSteady) {
  struct Breaks : Observer {
    void on_status(const CoordinatorStatus& status) override {
      const bool is_paused = !status.no_room.empty();
      count += std::exchange(was_paused, is_paused) && !is_paused ? 1 : 0;
    }
    bool was_paused = false;
    int count = 0;
  };
  Scenario scenario = plain_job(3);
  scenario.job.ballast_bytes = 4096;
  scenario.hardware.draws_tickets = true;
  scenario.hardware.memory_short_one_in = 1;
  scenario.settings.commit_every = 1;
  scenario.faults = {{.kind = "fail-stop", .wait = 2s, .machine = 2, .lasts = 1s},
                     {.kind = "fail-stop", .wait = 4s, .machine = 1, .lasts = 1s},
                     {.kind = "full-disk", .wait = 4s, .trigger = "checkpoint", .machine = 0}};
  sim::Run run(scenario, false);
  Breaks breaks;
  run.world().add_observer(breaks);
  const RunResult result = run.finish();
  EXPECT_FALSE(result.violation) << result.violation->text;
  EXPECT_EQ(breaks.count, 1);
}

// The job tries those two in turn, and so is never paused for long.
TEST(Pause, AJobWithAHangingMachineAndAFullOneGetsHelp) {
  Scenario scenario = plain_job(3);
  scenario.job.ballast_bytes = 4096;
  scenario.hardware.draws_tickets = true;
  scenario.hardware.memory_short_one_in = 4;
  scenario.faults = {{.kind = "fail-stop", .wait = 1s, .machine = 0, .lasts = 1s},
                     {.kind = "full-disk", .wait = 4s, .trigger = "commit", .machine = 2},
                     {.kind = "hanging-machine", .wait = 8s, .machine = 1}};
  const RunResult result = sim::Run(scenario, false).finish();
  EXPECT_FALSE(result.violation) << result.violation->text;
  EXPECT_LT(result.took, 2min);
}

TEST(Pause, RandomJobsWithAHangingMachineAndAFullOneGetHelp) {
  Scenario scenario = plain_job(3);
  scenario.hardware.draws_tickets = true;
  scenario.settings.commit_every = 0;
  scenario.declare = random_job;
  scenario.job.writes_output = true;
  scenario.faults = {{.kind = "fail-stop", .wait = 1s, .machine = 0, .lasts = 1s},
                     {.kind = "full-disk", .wait = 2s, .machine = 2},
                     {.kind = "hanging-machine", .wait = 4s, .machine = 1}};
  for (scenario.seed = 1; scenario.seed <= 30; ++scenario.seed) {
    scenario.job.seed = scenario.seed;
    const RunResult result = sim::Run(scenario, false).finish();
    EXPECT_FALSE(result.violation) << scenario.seed << ": " << result.violation->text;
  }
}

TEST(Pause, ADrawnJobWithAHangingMachineAndAFullOneGetsHelp) {
  const RunResult result = sim::Run(draw_scenario(93791080177), false).finish();
  EXPECT_FALSE(result.violation) << result.violation->text;
}

}  // namespace
}  // namespace bw::sim::losses
