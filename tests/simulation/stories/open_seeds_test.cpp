// Seeds that show open bugs. A change to the protocol may move a run, which then needs a new seed.

#include <gtest/gtest.h>

#include "known_issue.hpp"
#include "run.hpp"

namespace bw::sim {
namespace {

void expect_to_fail(std::uint64_t seed, std::string_view ending, std::string_view page) {
  const RunResult result = sim::Run(draw_scenario(seed), false).finish();
  const std::string text = result.violation ? result.violation->text : "";
  ASSERT_TRUE(text.empty() || text.ends_with(ending)) << text;
  known_issue(page, [&] { EXPECT_EQ(text, ""); });
}

TEST(OpenSeed, TheStatusNamesALostPlanState) {
  expect_to_fail(13541080283, "holds what it lacks, and reaches the ledger",
                 "a-lost-plan-state-is-reported-as-all-blocks");
}

TEST(OpenSeed, APauseForRoomIsSteady) {
  expect_to_fail(93291080925, "stood still long after the last fault",
                 "a-pause-for-room-is-interrupted-every-two-seconds");
}

TEST(OpenSeed, AJobWithAHangingMachineAndAFullOneGetsHelp) {
  expect_to_fail(93791080177, "stood still long after the last fault",
                 "a-job-alternates-between-a-hanging-machine-and-a-full-one");
}

}  // namespace
}  // namespace bw::sim
