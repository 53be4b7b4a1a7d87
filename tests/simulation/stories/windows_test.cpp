// Where `--commit auto` takes its checkpoints in a job that goes by windows.

#include <gtest/gtest.h>

#include "run.hpp"

namespace bw::sim {
namespace {

constexpr std::uint64_t exchanges_in_window = 20;
constexpr std::uint64_t rounds_in_window = exchanges_in_window + 1;  // its last work takes one
// So large that what is left between windows is cheap to save, even where a window is not.
constexpr std::size_t window_bytes = 100'000;

// The blocks hold much inside a window, and next to nothing between two.
DeclaredJob windowed_job(const JobShape& shape, Mischief& /*mischief*/) {
  Job<Tile> job(RunOptions{}, shape.grid);
  job.load([](const Block& block) { return Tile{.loud = block.id().value}; }, Rereadable{});
  const auto send = [](Tile& tile, Outbox<std::uint64_t>& outbox) {
    for (const BlockId to : outbox.links()) outbox.send(to, tile.loud);
  };
  const auto receive = [](Tile& tile, Inbox<std::uint64_t>& inbox) {
    for (const auto& [from, word] : inbox) tile.loud = mix(tile.loud, word);
  };
  const Links links = Links::adjacent(job.decomposition(), Neighbors::faces);
  job.each_window([&] {
    job.read([](Tile& tile) { tile.ballast.resize(window_bytes); });
    job.repeat(exchanges_in_window, [&] { job.exchange<std::uint64_t>(links, send, receive); });
    job.each([](Tile& tile) { tile.ballast = {}; });
  });
  return {detail::plan_of(job)};
}

struct Commits : Observer {
  void on_record(const Record* before, const Record& after) override {
    if (is_new_commit(before, after)) rounds.push_back(after.commit->round.value);
  }
  std::vector<std::uint64_t> rounds;
};

// Each machine has one block.
Scenario scenario_of(std::int64_t windows, Duration window_time, double seconds_to_save_window,
                     std::uint32_t machines = 3) {
  Scenario scenario{.seed = 1,
                    .job = {.grid = {.blocks = {windows, machines}, .windows = Windows()}},
                    .declare = windowed_job,
                    .job_time = windows * window_time};
  scenario.hardware.workers_by_machine.assign(machines, 1);
  scenario.settings.machines = machines;
  scenario.settings.save_bytes_per_second = window_bytes / seconds_to_save_window;
  return scenario;
}

std::vector<std::uint64_t> committed_rounds(std::int64_t windows, Duration window_time,
                                            double seconds_to_save_window) {
  sim::Run run(scenario_of(windows, window_time, seconds_to_save_window), false);
  Commits commits;
  run.world().add_observer(commits);
  const RunResult outcome = run.finish();
  EXPECT_FALSE(outcome.violation) << outcome.violation->text;
  return commits.rounds;
}

TEST(Story, AutoCommitsAfterEveryWindowThoughTheInsideOfOneIsCostly) {
  const std::vector<std::uint64_t> rounds = committed_rounds(10, 4s, 10);
  ASSERT_GE(rounds.size(), 9);
  for (std::size_t i = 0; i < rounds.size(); ++i) EXPECT_EQ(rounds[i], (i + 1) * rounds_in_window);
}

TEST(Story, AutoDoesNotWaitForTheEndOfAWindowThatTakesManyMinutes) {
  const std::vector<std::uint64_t> rounds = committed_rounds(2, 10min, 0.1);
  EXPECT_GE(std::ranges::count_if(rounds, [](auto round) { return round < rounds_in_window; }), 4);
}

// The machine is too little slower to be taken for a straggler.
TEST(Story, BlocksLeaveASlowMachineBetweenWindows) {
  Scenario scenario = scenario_of(12, 4s, 10, 4);
  scenario.job.grid.blocks = {12, 96};
  const RunResult usual = sim::Run(scenario, false).finish();
  EXPECT_FALSE(usual.events.contains("move"));
  for (scenario.seed = 1; scenario.seed <= 3; ++scenario.seed) {
    sim::Run run(scenario, false);
    run.world().machines[2].slowness = 2;
    RunResult outcome = run.finish();
    ASSERT_FALSE(outcome.violation) << outcome.violation->text;
    EXPECT_EQ(outcome.events["move"], 1);
    // Two windows take twice as long, and the other ten 8/7 as long at best.
    EXPECT_LT(Seconds(outcome.took) / usual.took, 1.4);
  }
}

}  // namespace
}  // namespace bw::sim
