#pragma once

// A pattern says who writes to whom in one round, and what the letters mean. Exchanges and the
// levels of merges are all patterns, so rounds, commits and replay treat them alike.

#include <blockwork/detail/plan.hpp>

#include "protocol/messages.hpp"

namespace bw {

// All that a commit saves of one block.
struct BlockData {
  detail::State state;
  std::vector<Bytes> carried;  // between the rounds of one step: partial values, or parcels

  Bytes take_last() {
    Bytes last = std::move(carried.back());
    carried.pop_back();
    return last;
  }
};

class Pattern {
 public:
  virtual ~Pattern() = default;

  // How many letters `block` gets, each from a different sender.
  virtual std::size_t expects(BlockId block) const = 0;

  virtual void send(BlockData& data, const Block& block, std::vector<Letter>& out) const = 0;

  // `letters` are in their places, or in any order if they were sent to none.
  virtual void receive(BlockData& data, const Block& block, std::span<Letter> letters) const = 0;
};

// A replay whose merged values came out differently may take another way through the plan, and meet
// letters from the first. So this throws, which leads to a rollback, where an invariant would
// abort.
void check_letters(bool as_expected);

using Patterns = std::vector<std::unique_ptr<const Pattern>>;

// The declared order of the blocks, both ways.
class BlockOrder {
 public:
  explicit BlockOrder(const detail::Plan& plan);

  std::uint32_t size() const { return size_; }
  BlockId at(std::uint64_t position) const {
    return blocks_.empty() ? BlockId(position) : blocks_[position];
  }
  std::uint32_t position_of(BlockId block) const {
    return blocks_.empty() ? block.value : positions_[block.value];
  }
  // Where every merge ends up.
  BlockId root() const { return at(0); }

  void sort(std::span<Letter> letters) const;  // by their senders' positions

 private:
  std::uint32_t size_;
  std::span<const BlockId> blocks_;
  std::vector<std::uint32_t> positions_;
};

Patterns rounds_of(const detail::Exchange& exchange);
Patterns rounds_of(const detail::Route& route, std::uint32_t block_count);

// Starts with every block carrying its own value.
Patterns rounds_of(const detail::Merge& merge, const MergeChoice& choice, const BlockOrder& order);

// Follows a merge's last round, for every block. For the root, returns the result.
Bytes conclude(const detail::Merge& merge, const BlockOrder& order, BlockData& data,
               const Block& block);

MergeKind kind_of(const detail::Merge& merge);

}  // namespace bw
