#pragma once

// A level of an all-reduce. In an ordinary level of a merge, the members of a group send their
// values to its leader, and the result later has to come down the tree again. In a swap round each
// member sends its value to all the others, and each folds them. They fold the same values in the
// same order as the leader would have, so the result has the same bits. See journal/all-reduce.md.

#include "protocol/plan/pattern.hpp"

namespace bw {

class SwapRound final : public Pattern {
 public:
  // The blocks at every `stride`-th position take part. Before the round, each holds the value of
  // its range of `from_span` blocks, and afterwards that of its range of `to_span`.
  SwapRound(const detail::Merge& merge, const BlockOrder& order, std::uint64_t stride,
            std::uint64_t from_span, std::uint64_t to_span)
      : merge_(merge), order_(order), stride_(stride), from_span_(from_span), to_span_(to_span) {}

  std::size_t expects(BlockId block) const override;
  void send(BlockData& data, const Block& block, std::vector<Envelope>& out) const override;
  void receive(BlockData& data, const Block& block, std::span<Envelope> envelopes) const override;

 private:
  // Where a block stands among the ranges whose values are folded in this round.
  struct Seat {
    std::uint64_t first;   // the position at which the first of the ranges begins
    std::uint64_t ranges;  // how many there are
    std::uint64_t range;   // the block's own
    std::uint64_t index;   // among the blocks that hold the value of that range
  };

  std::optional<Seat> seat_of(BlockId block) const;
  std::uint64_t holders_of(const Seat& seat, std::uint64_t range) const;
  BlockId holder(const Seat& seat, std::uint64_t range, std::uint64_t index) const {
    return order_.at(seat.first + range * from_span_ + index * stride_);
  }

  const detail::Merge& merge_;
  const BlockOrder& order_;
  std::uint64_t stride_;
  std::uint64_t from_span_;
  std::uint64_t to_span_;
};

}  // namespace bw
