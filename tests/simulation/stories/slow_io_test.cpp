// A machine whose link or disk is far slower than the others' loses its work and its roles.

#include <gtest/gtest.h>

#include "pace.hpp"
#include "run.hpp"

namespace bw::sim {
namespace {

constexpr std::uint32_t machines = 5;

struct Story : Observer {
  Story(const char* fault, const std::vector<std::size_t>& victims)
      : run(scenario(fault, victims), false) {
    run.world().add_observer(*this);
    const RunResult result = run.finish();
    EXPECT_FALSE(result.violation) << result.violation->text;
  }

  static Scenario scenario(const char* fault, const std::vector<std::size_t>& victims) {
    Scenario made{
        .seed = 1,
        .job = {.grid = {.blocks = {400, 4}, .windows = Windows()}, .writes_output = true},
        .declare = plain_sliding_job,
        .job_time = 40s};
    made.hardware.workers_by_machine.assign(machines, 1);
    made.settings = {.machines = machines};
    for (const std::size_t victim : victims)
      made.faults.push_back({.kind = fault, .machine = victim});
    return made;
  }

  void on_note(const NodeProcess& /*node*/, Event event, const std::string& detail) override {
    if (event != Event::slow_io) return;
    verdicts.insert(detail.substr(0, detail.find(" moves")));
    judged_at = run.world().now();
  }

  void on_call(const WorkerProcess& worker, const Call& call) override {
    if (call.kind == Call::Kind::load) last_load_at[worker.machine.index] = run.world().now();
  }

  void expect_relieved(std::size_t victim) {
    const Record& record = *run.world().ledger.record();
    const std::string& name = run.world().machines[victim].name;
    EXPECT_LT(last_load_at[victim], judged_at + 1s);
    EXPECT_GT(last_load_at[machines - 1], judged_at + 5s);
    EXPECT_EQ(std::ranges::count(record.outcome->log.holders, *record.view->find(name)), 0);
    EXPECT_NE(record.view->coordinator.name, name);
    EXPECT_EQ(record.counters.recoveries, 0U);
  }

  Run run;
  std::set<std::string> verdicts;
  Time judged_at{};
  std::map<std::size_t, Time> last_load_at;
};

// The first machine is the coordinator, and the second is to write the output.
TEST(SlowIo, ASlowLinkCostsAMachineItsWorkAndRoles) {
  for (const std::size_t victim : {0, 1}) {
    Story story("slow-link", {victim});
    EXPECT_EQ(story.verdicts, std::set{fmt::format("the link of m{}", victim)});
    story.expect_relieved(victim);
  }
}

TEST(SlowIo, SoDoesASlowDisk) {
  Story story("slow-disk", {1});
  EXPECT_EQ(story.verdicts, std::set<std::string>{"the disk of m1"});
  story.expect_relieved(1);
}

// Returns the machines that end with blocks, if the first `lossy` of 8 lose a tenth of their
// datagrams. Connections lose nothing here, so the last machine's pace makes the others wait.
std::set<std::string> left_with_blocks(std::size_t lossy, double pace) {
  Scenario scenario = paced_scenario(loop_job(40, 0), 8, 8, 20s);
  scenario.is_timed = false;
  sim::Run run(scenario, false);
  run.world().machines.back().pace = pace;
  for (std::size_t machine = 0; machine < lossy; ++machine)
    run.world().machines[machine].datagrams_lost_percent = 10;
  const RunResult result = run.finish();
  EXPECT_FALSE(result.violation) << result.violation->text;
  const View& view = *run.world().ledger.record()->view;
  std::set<std::string> names;
  for (const Placement::Range& range : view.placement.ranges)
    names.insert(view.member(range.worker.machine).node.name);
  return names;
}

TEST(SlowIo, ALossyMachineLosesItsBlocksOnlyIfItWaitsAndIsWorseThanTheOthers) {
  EXPECT_EQ(left_with_blocks(1, 2),
            (std::set<std::string>{"m1", "m2", "m3", "m4", "m5", "m6", "m7"}));
  EXPECT_EQ(left_with_blocks(1, 1).size(), 8);
  EXPECT_EQ(left_with_blocks(8, 2).size(), 8);
}

TEST(SlowIo, NobodyIsBlamedIfMostLinksAreSlow) {
  EXPECT_TRUE(Story("slow-link", {0, 1, 2}).verdicts.empty());
}

}  // namespace
}  // namespace bw::sim
