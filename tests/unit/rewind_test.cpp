// A worker forgets the rounds that its blocks have left, and unrolls them again for a replay.

#include "worker_rig.hpp"

namespace bw {
namespace {

using Rewinding = WorkerRig;

TEST_F(Rewinding, ForgottenRoundsComeBackAsTheyWere) {
  RoundSequence& sequence = *execution->sequence;
  std::vector<Bytes> before;
  for (int round = 5; round <= 30; ++round)
    before.push_back(to_bytes(sequence.at(Round(round)).cursor));
  sequence.mark(Round(5));
  execution->forget_through(Round(4));
  execution->trim_history(Round(28));
  ASSERT_FALSE(sequence.has(Round(27)));

  execution->rewind_sequence(block(0), Round(5));
  ASSERT_FALSE(execution->is_halted());
  for (int round = 5; round <= 30; ++round) {
    ASSERT_TRUE(sequence.has(Round(round)));
    EXPECT_TRUE(to_bytes(sequence.at(Round(round)).cursor) == before[round - 5]);
  }
}

TEST_F(Rewinding, WithoutAMarkTheJobRollsBack) {
  execution->trim_history(Round(28));
  execution->rewind_sequence(block(0), Round(5));
  EXPECT_EQ(execution->replay.status(), Replay::Status::invalid);
}

}  // namespace
}  // namespace bw
