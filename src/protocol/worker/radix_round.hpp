#pragma once

// Radix-k. Every round of it takes arrays from one Stage to the next by the same rule: a holder
// sends each part of its piece to whoever holds those elements next. That rule also gathers and
// spreads the result, and needs no special case for an awkward count. See journal/radix-k.md.

#include "protocol/worker/even_split.hpp"
#include "protocol/worker/pattern.hpp"

namespace bw {

class RadixRound final : public Pattern {
 public:
  RadixRound(const detail::Merge& merge, const BlockOrder& order, Stage from, Stage to);

  std::size_t expects(BlockId block) const override;
  void send(BlockData& data, const Block& block, std::vector<Envelope>& out) const override;
  void receive(BlockData& data, const Block& block, std::span<Envelope> envelopes) const override;

 private:
  // The elements that the block at `position` holds of its run's value.
  struct Slice {
    std::uint64_t position = 0;
    std::uint64_t begin = 0;
    std::uint64_t end = 0;
  };

  EvenSplit split_in(Stage stage, std::uint64_t first) const;
  Slice slice_at(Stage stage, std::uint64_t position) const;
  std::vector<Slice> parts_of(const Slice& slice, Stage stage, std::uint64_t first) const;
  std::vector<std::vector<Slice>> sources_of(BlockId block) const;

  const detail::Merge& merge_;
  const BlockOrder& order_;
  Stage from_;
  Stage to_;
  // An empty array travels as one element of no bytes, so that the root still hears from everyone.
  std::uint64_t count_;
  std::uint64_t element_bytes_;
};

}  // namespace bw
