#include "worker_rig.hpp"

namespace bw {
namespace {

using Status = Replay::Status;

struct ReplayTest : testing::Test {
  ReplayTest() {
    replay.on_received(envelope_of(1, 4, 0, "a"));
    replay.on_received(envelope_of(2, 4, 0, "b"));
    replay.on_received(envelope_of(3, 5, 0, "c"));
  }
  void restore(int id) {
    replay.expect_again_from([id](BlockId block) { return block == BlockId(id); });
  }

  RecordingHost host;
  Replay replay{host, Round()};
};

TEST_F(ReplayTest, IsVerifiedOnceTheRestoredBlocksHaveRepeatedEverything) {
  restore(4);
  EXPECT_EQ(replay.last_expected(), Round(2));
  EXPECT_TRUE(replay.is_repeat(envelope_of(2, 4, 0, "b")));
  EXPECT_FALSE(replay.is_repeat(envelope_of(3, 4, 0, "new")));
  EXPECT_EQ(replay.status(), Status::verifying);
  EXPECT_TRUE(replay.is_repeat(envelope_of(1, 4, 0, "a")));
  EXPECT_EQ(replay.status(), Status::verified);
}

TEST_F(ReplayTest, StaysInvalidAfterOneEnvelopeHasDiffered) {
  restore(5);
  EXPECT_TRUE(replay.is_repeat(envelope_of(3, 5, 0, "other")));
  EXPECT_TRUE(replay.is_repeat(envelope_of(3, 5, 0, "another")));
  EXPECT_TRUE(replay.is_repeat(envelope_of(3, 5, 0, "c")));
  EXPECT_EQ(replay.status(), Status::invalid);
  EXPECT_EQ(host.events, 1);
}

TEST_F(ReplayTest, ASecondFailureKeepsWhatTheFirstReplayStillOwes) {
  restore(4);
  replay.is_repeat(envelope_of(1, 4, 0, "a"));
  restore(5);
  replay.is_repeat(envelope_of(3, 5, 0, "c"));
  EXPECT_EQ(replay.status(), Status::verifying);
  replay.is_repeat(envelope_of(2, 4, 0, "b"));
  EXPECT_EQ(replay.status(), Status::verified);
}

TEST_F(ReplayTest, DroppingTheLogDoesNotEndAVerification) {
  restore(4);
  replay.drop_log();
  EXPECT_EQ(replay.bytes(), 0U);
  EXPECT_EQ(replay.status(), Status::verifying);
}

TEST_F(ReplayTest, AResumedLogCoversOnlyTheRoundsAfterAllThatItMissed) {
  replay.drop_log();
  replay.on_received(envelope_of(7, 4, 0));
  replay.resume_logging();
  replay.on_received(envelope_of(8, 4, 0));
  EXPECT_FALSE(replay.covers(Round(6)));
  EXPECT_TRUE(replay.covers(Round(7)));
}

}  // namespace
}  // namespace bw
