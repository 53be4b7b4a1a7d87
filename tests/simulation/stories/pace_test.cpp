// Faults that once made a job take many times as long. The checker of pace.cpp judges each run too.

#include "pace.hpp"

#include <gtest/gtest.h>

#include "run.hpp"

namespace bw::sim {
namespace {

// Runs a scenario, and notes when its events came.
struct Diary : Observer {
  explicit Diary(const Scenario& scenario) : run(scenario, false) {
    run.world().add_observer(*this);
    const RunResult result = run.finish();
    EXPECT_FALSE(result.violation) << result.violation->text;
  }

  void on_event(std::string_view event, Machine* /*machine*/) override {
    times[std::string(event)].push_back(run.world().now());
  }

  std::size_t count(const std::string& event) { return times[event].size(); }
  // From the first event of one kind to the next of another.
  Seconds between(const std::string& first, const std::string& next) {
    const Time from = times[first].at(0);
    const auto found = std::ranges::lower_bound(times[next], from);
    return found == times[next].end() ? Seconds::max() : Seconds(*found - from);
  }

  sim::Run run;
  std::map<std::string, std::vector<Time>> times;
};

// Only a commit every minute is worth its price.
Scenario with_costly_commits(Scenario scenario) {
  scenario.settings.save_bytes_per_second = 1e3;
  return scenario;
}

TEST(Pace, LateMachinesShareALongStep) {
  Scenario scenario = paced_scenario(long_step_job(0), 16, 320, 20s);
  for (std::size_t machine = 2; machine < 16; ++machine)
    scenario.late[machine] = 12s + machine * 50ms;
  Diary diary(scenario);
  EXPECT_LT(diary.between("start", "result-made"), 25s);
}

TEST(Pace, ReplacementsDoNotWaitForTwoSurvivorsToReplayEverything) {
  Scenario scenario = with_costly_commits(paced_scenario(loop_job(40, 5), 16, 128, 40s));
  add_replacement(scenario, 20s, 2, 14, 5s);
  Diary diary(scenario);
  EXPECT_LT(diary.between("fault:spare-starts", "rollback"), 3s);
}

TEST(Pace, DeathsInALongStepCostOnlyTheirOwnBlocks) {
  Scenario scenario = paced_scenario(long_step_job(0), 16, 320, 80s);
  for (std::size_t machine = 0; machine < 8; ++machine)
    add_replacement(scenario, 6s, machine, 1, 300ms);
  Diary diary(scenario);
  EXPECT_EQ(diary.count("replay"), 8);
  EXPECT_EQ(diary.count("rollback"), 0);
}

// Each machine has one block, so a replay takes 20 s. A machine is replaced every 5 s for five
// minutes, and until then nothing could be saved unless all blocks went back.
TEST(Pace, AReplayThatDeathsKeepProlongingGivesWayToARollback) {
  Scenario scenario = paced_scenario(loop_job(200, 1), 12, 12, 60s);
  scenario.settings.save_bytes_per_second = 1e3;
  for (std::size_t machine = 1; machine < 61; ++machine)
    add_replacement(scenario, machine == 1 ? 20s : 5s, machine, 1, 100ms);
  Diary diary(scenario);
  EXPECT_LT(diary.between("replay", "rollback"), 40s);
  EXPECT_LT(diary.between("start", "result-made"), 4min);
}

// The step outlasts the outage, so no message is lost.
TEST(Pace, AnOutageOfTheNetworkCostsALongStepNothing) {
  for (const std::uint32_t machines : {3, 12}) {
    Scenario scenario = paced_scenario(long_step_job(0), machines, 20 * machines, 60s);
    add_outage(scenario, 8s, "inbound-partition", 10s);
    Diary diary(scenario);
    EXPECT_EQ(diary.count("replay") + diary.count("rollback"), 0) << machines;
  }
}

TEST(Pace, MachinesThatAreSilentInTheLedgerTooAreNotWaitedFor) {
  Scenario scenario = paced_scenario(long_step_job(0), 4, 80, 40s);
  add_replacement(scenario, 20s, 1, 3, 10s);
  EXPECT_LT(Diary(scenario).between("fault:empty-disk", "replay"), 4s);
}

// One machine is slow, and with no merge nothing else keeps the others near it.
TEST(Pace, ARequestToSaveIsMetWithinSecondsInALoopWithoutMerges) {
  Scenario scenario = with_costly_commits(paced_scenario(loop_job(60, 0), 3, 240, 100s));
  scenario.faults = {{.kind = "slow-processor", .machine = 0, .lasts = 8s},
                     {.kind = "save-soon", .wait = 30s, .machine = 1}};
  Diary diary(scenario);
  EXPECT_LT(diary.between("fault:save-soon", "commit"), 8s);
}

TEST(Pace, ACommitEmptiesTheReplayLogBeforeItIsFull) {
  Scenario scenario = paced_scenario(loop_job(120, 0), 4, 16, 50s);
  scenario.settings.save_bytes_per_second = 5e3;  // Alone, that would leave 25 s between commits.
  scenario.settings.log_budget_bytes = 40'000;
  Diary diary(scenario);
  EXPECT_GE(diary.count("commit"), 2);
  EXPECT_EQ(diary.count("log-over-budget"), 0);
}

}  // namespace
}  // namespace bw::sim
