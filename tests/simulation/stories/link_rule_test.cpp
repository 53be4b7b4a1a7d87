// A rule for links that contradicts itself is the analyst's error, wherever its blocks are placed.

#include <gtest/gtest.h>

#include "run.hpp"

namespace bw::sim {
namespace {

DeclaredJob one_way_without_sources(const JobShape& shape, Mischief& /*mischief*/) {
  Job<Tile> job(RunOptions{}, shape.grid);
  job.load([](const Block&) { return Tile(); }, Rereadable{});
  const auto next = [](BlockId block) { return std::vector{BlockId((block.value + 1) % 3)}; };
  job.exchange<std::uint64_t>(
      Links::by_rule(3, {Bytes::copy_of("ring"), next}), [](Tile&, Outbox<std::uint64_t>&) {},
      [](Tile&, Inbox<std::uint64_t>&) {});
  return {detail::plan_of(job)};
}

// The checkers know of no such flaw, so the run goes on past their objections.
TEST(LinkRule, OneThatLacksItsSourcesFailsTheJobAndSaysSo) {
  for (const std::uint32_t machines : {1, 3}) {
    Scenario scenario{.job = {.grid = {.blocks = 3}}, .declare = one_way_without_sources};
    scenario.job.flaw = Flaw::throws;
    scenario.hardware.workers_by_machine.assign(machines, 1);
    scenario.settings.machines = machines;
    sim::Run run(scenario, false);
    World& world = run.world();
    run.finish();
    while (!world.ledger.record()->outcome && world.now() < 1min) world.timeline.run_next();
    const std::optional<Outcome>& outcome = world.ledger.record()->outcome;
    ASSERT_TRUE(outcome);
    EXPECT_EQ(outcome->kind, OutcomeKind::bad_input);
    EXPECT_NE(outcome->reason.find("`sources_of`"), std::string::npos) << outcome->reason;
  }
}

}  // namespace
}  // namespace bw::sim
