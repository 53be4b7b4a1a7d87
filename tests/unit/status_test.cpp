#include "runtime/launcher/status.hpp"

#include <gtest/gtest.h>

namespace bw {
namespace {

// As just after a takeover. A job that seems to be starting is not saved when it is interrupted.
TEST(Status, AJobWithBlocksPlacedIsRunningEvenWithNoPulseOfItsEpoch) {
  View view;
  EXPECT_EQ(status_of({Record{.view = std::make_shared<View>(view)}}).state, JobState::starting);
  view.placement.runs.emplace_back();
  EXPECT_EQ(status_of({Record{.view = std::make_shared<View>(view)}}).state, JobState::running);
}

}  // namespace
}  // namespace bw
