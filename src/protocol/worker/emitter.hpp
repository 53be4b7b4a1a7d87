#pragma once

// Passes the pieces of output that a worker's callbacks emit on to its node, each with its place in
// the output log. The worker keeps no copy: if a piece is lost, its block is restored and emits it
// again.

#include "protocol/worker/blob_sender.hpp"

namespace bw {

class Emitter final : public detail::PieceSink {
 public:
  Emitter(const WorkerEnvironment& env, BlobSender& sender) : env_(env), sender_(sender) {}

  Epoch epoch() const override {
    return (env_.window != nullptr ? env_.window->view_of_job : env_.view)->epoch;
  }

  // Says which callback is about to run: the local step with this index, or else the round's own.
  static constexpr std::uint32_t after_local_steps = UINT32_MAX;
  void begin_call(std::uint32_t call) { call_ = call; }

  void emit(BlockId block, Round round, std::uint32_t output, Bytes piece) override {
    const PiecePlace place{round, call_, env_.order.position_of(block)};
    sender_.send(Saved::Piece{epoch(), place, output}, block, std::move(piece));
  }

  // Whether a block must wait for the node's disk before it begins a round.
  bool must_wait(bool is_last_round) const {
    return sender_.is_full() && (!env_.plan.outputs.empty() || (is_last_round && env_.plan.gather));
  }

 private:
  const WorkerEnvironment& env_;
  BlobSender& sender_;
  std::uint32_t call_ = after_local_steps;
};

}  // namespace bw
