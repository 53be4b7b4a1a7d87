#include "protocol/worker/checkpoint_writer.hpp"

#include "worker_rig.hpp"

namespace bw {
namespace {

using Gate = CheckpointWriter::Gate;
using Stage = Checkpoint::Stage;

class Checkpointing : public WorkerRig {
 protected:
  explicit Checkpointing(const Settings& settings = {}) : WorkerRig(settings) { load_all(); }

  Gate begin_round(int id, int round) {
    advance_to(id, round);
    return writer.before_round(block(id), execution->sequence->at(Round(round)));
  }

  CheckpointWriter writer{env, blocks, execution, sender};
};

TEST_F(Checkpointing, TheProposalIsTheFurthestRoundAndHoldsBlocksThere) {
  advance_to(2, 6);
  writer.on_request({.stage = Stage::asking});
  EXPECT_EQ(writer.proposal(), Round(5));
  EXPECT_EQ(begin_round(1, 5), Gate::proceed);
  EXPECT_EQ(begin_round(2, 6), Gate::wait);
}

TEST_F(Checkpointing, TheProposalIncludesWhatLostBlocksHaveYetToRepeat) {
  execution->replay.on_received(envelope_of(9, 4, 0));
  execution->replay.expect_again_from([](BlockId) { return true; });
  writer.on_request({.stage = Stage::asking});
  EXPECT_EQ(writer.proposal(), Round(9));
}

TEST_F(Checkpointing, EachBlockIsSavedOnceAsItPassesAndTheEndIsReportedOnce) {
  writer.on_request({.stage = Stage::saving, .round = Round(3)});
  EXPECT_EQ(begin_round(1, 3), Gate::proceed);
  EXPECT_TRUE(host.saved.empty());
  for (const int id : {0, 1, 1, 2}) EXPECT_EQ(begin_round(id, 4), Gate::proceed);
  EXPECT_FALSE(writer.try_to_finish());
  EXPECT_EQ(begin_round(3, 4), Gate::yield);
  EXPECT_EQ(host.saved.size(), 5U) << "four blocks, and the plan state";
  EXPECT_TRUE(writer.try_to_finish());
  writer.on_request({.stage = Stage::saving, .round = Round(3)});
  EXPECT_FALSE(writer.try_to_finish());
}

TEST_F(Checkpointing, ForAMoveSavedBlocksWaitUntilTheNextGeneration) {
  writer.on_request({.stage = Stage::saving, .round = Round(3), .hold = true});
  EXPECT_EQ(begin_round(1, 4), Gate::wait);
  EXPECT_EQ(host.saved.size(), 1U);
  writer.on_generation();
  writer.on_request({});
  EXPECT_EQ(begin_round(1, 4), Gate::proceed);
}

struct CheckpointingEveryFifthRound : Checkpointing {
  CheckpointingEveryFifthRound() : Checkpointing({.commit_every = 5, .max_unwritten_bytes = 2}) {}
};

TEST_F(CheckpointingEveryFifthRound, BlocksStopThereUnlessNothingCanBeSaved) {
  writer.on_request({});
  EXPECT_EQ(begin_round(1, 6), Gate::wait);
  EXPECT_FALSE(writer.proposal());
  writer.on_request({.stage = Stage::never});
  EXPECT_EQ(begin_round(1, 6), Gate::proceed);
}

TEST_F(CheckpointingEveryFifthRound, NoMoreIsSavedUntilTheNodeHasWritten) {
  writer.on_request({.stage = Stage::saving, .round = Round(5)});
  EXPECT_EQ(begin_round(1, 6), Gate::proceed);
  EXPECT_EQ(begin_round(2, 6), Gate::wait);
  EXPECT_TRUE(sender.on_written(host.saved.at(0).blob.bytes.size()));
  EXPECT_EQ(begin_round(2, 6), Gate::proceed);
}

}  // namespace
}  // namespace bw
