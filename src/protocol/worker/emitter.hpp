#pragma once

// Passes the pieces of output that a worker's callbacks emit on to its node, each with its place in
// the output log. The worker keeps no copy: if a piece is lost, its block is restored and emits it
// again.

#include "base/require.hpp"
#include "protocol/block_order.hpp"
#include "protocol/host.hpp"

namespace bw {

class Emitter final : public detail::PieceSink {
 public:
  Emitter(WorkerHost& host, const BlockOrder& order) : host_(host), order_(order) {}

  void on_epoch(Epoch epoch) { epoch_ = epoch; }
  Epoch epoch() const override { return epoch_; }

  // Says which callback is about to run: the local step with this index, or else the round's own.
  static constexpr std::uint32_t after_local_steps = UINT32_MAX;
  void begin_call(std::uint32_t call) { call_ = call; }

  void emit(BlockId block, Round round, std::uint32_t output, Bytes piece) override {
    const PiecePlace place{round, call_, order_.position_of(block)};
    const OutputPiece description{place, output, hash_of(piece), piece.size()};
    unstored_bytes_ += piece.size();
    host_.tell_node(Emitted{epoch_, block, description, std::move(piece)});
  }

  // While the node's disk is this far behind, no block may begin a round.
  bool is_full() const { return unstored_bytes_ > max_unstored_bytes; }

  // The node has stored this much. Returns whether blocks that were waiting may go on.
  bool on_stored(std::uint64_t bytes) {
    const bool was_full = is_full();
    BW_REQUIRE(bytes <= unstored_bytes_);
    unstored_bytes_ -= bytes;
    return was_full && !is_full();
  }

 private:
  static constexpr std::uint64_t max_unstored_bytes = std::uint64_t{16} << 20;

  WorkerHost& host_;
  const BlockOrder& order_;
  Epoch epoch_;
  std::uint32_t call_ = after_local_steps;
  std::uint64_t unstored_bytes_ = 0;
};

}  // namespace bw
