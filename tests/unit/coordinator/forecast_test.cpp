#include "protocol/coordinator/forecast.hpp"

#include <gtest/gtest.h>

namespace bw {
namespace {

// Two machines have begun a step that takes them 80 s, and 14 more have come after 3 s.
Outlook late_machines() {
  return {.from_commit = 80s, .to_checkpoint = 77s, .anew = 0.125, .commit_cost = 40ms};
}

TEST(Forecast, AJobThatIsWellPlacedStaysHoweverFarItsCheckpointIs) {
  EXPECT_EQ(quickest_course({.from_commit = 600s, .to_checkpoint = 600s, .after = 1h}),
            Course::stay);
}

TEST(Forecast, ARollbackWinsEarlyInALongStepAndNotNearItsEnd) {
  Outlook outlook = late_machines();
  EXPECT_EQ(quickest_course(outlook), Course::roll_back);
  outlook.to_checkpoint = 10s;
  EXPECT_EQ(quickest_course(outlook), Course::stay);
  outlook.after = 80s;
  EXPECT_EQ(quickest_course(outlook), Course::move);
}

TEST(Forecast, OneMoreMachineIsWorthAMoveOnlyIfThatRepaysItsCommit) {
  Outlook outlook{
      .from_commit = 3s, .to_checkpoint = 1s, .after = 20s, .anew = 10.0 / 11, .commit_cost = 40ms};
  EXPECT_EQ(quickest_course(outlook), Course::move);
  outlook.commit_cost = 1s;
  EXPECT_EQ(quickest_course(outlook), Course::stay);
}

TEST(Forecast, DeathsEndAReplayOnceTheyHaveSetItBackForLongerThanARollbackTakes) {
  Outlook outlook{.from_commit = 30s, .to_checkpoint = 3s, .after = 1h, .set_back = 25s};
  EXPECT_EQ(quickest_course(outlook), Course::stay);
  outlook.set_back = 40s;
  EXPECT_EQ(quickest_course(outlook), Course::roll_back);
}

TEST(Forecast, RollbacksAndMovesThatAreInVainCease) {
  Outlook outlook = late_machines();
  outlook.after = 80s;
  outlook.vain_rollbacks = 6;
  EXPECT_EQ(quickest_course(outlook), Course::move);
  outlook.vain_moves = 10;
  EXPECT_EQ(quickest_course(outlook), Course::stay);
}

}  // namespace
}  // namespace bw
