#pragma once

// A round of a radix-k merge, in which an array is divided into slices that different blocks fold.
// Every round takes the array from one Stage to the next by the same rule: a block sends each part
// of its slice to the block that holds those elements in the next stage. That rule also gathers or
// scatters the result, and it works for any number of blocks. See journal/radix-k.md.

#include "protocol/plan/even_split.hpp"
#include "protocol/plan/pattern.hpp"

namespace bw {

class RadixRound final : public Pattern {
 public:
  RadixRound(const detail::Merge& merge, const BlockOrder& order, Stage from, Stage to);

  std::size_t expects(BlockId block) const override;
  void send(BlockData& data, const Block& block, std::vector<Envelope>& out) const override;
  void receive(BlockData& data, const Block& block, std::span<Envelope> envelopes) const override;

 private:
  // The elements of its group's value that the block at `position` holds.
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
