#pragma once

// A pattern says who writes to whom in one round, and what the envelopes mean. Exchanges and the
// levels of merges are all patterns, so rounds, commits and replay treat them alike.

#include <blockwork/detail/plan.hpp>

#include "protocol/block_order.hpp"
#include "protocol/messages.hpp"
#include "protocol/worker/block_state.hpp"

namespace bw {

// All that a commit saves of one block.
struct BlockData {
  BlockState state;
  // Between the rounds of one step: partial values, or routed messages. After the last: its piece.
  std::vector<Bytes> partial_values;

  Bytes take_last() {
    Bytes last = std::move(partial_values.back());
    partial_values.pop_back();
    return last;
  }
};

class Pattern {
 public:
  virtual ~Pattern() = default;

  // How many envelopes `block` gets, each from a different sender.
  virtual std::size_t expects(BlockId block) const = 0;

  virtual void send(BlockData& data, const Block& block, std::vector<Envelope>& out) const = 0;

  // `envelopes` are as many as it expects, in any order.
  virtual void receive(BlockData& data, const Block& block,
                       std::span<Envelope> envelopes) const = 0;
};

// A replay whose merged values came out differently may take another way through the plan, and meet
// envelopes from the first. So this throws, which leads to a rollback, where an invariant would
// abort.
void check_envelopes(bool as_expected);

using Patterns = std::vector<std::unique_ptr<const Pattern>>;

Patterns rounds_of(const detail::Exchange& exchange);
Patterns rounds_of(const detail::Route& route, std::uint32_t block_count);
Patterns rounds_of(const detail::GroupMerge& merge, const Decomposition& decomposition,
                   const BlockOrder& order);

// Starts with every block carrying its own value.
Patterns rounds_of(const detail::Merge& merge, const MergeChoice& choice, const BlockOrder& order);

// Follows a merge's last round, for every block. For the root, returns the result.
Bytes conclude(const detail::Merge& merge, const BlockOrder& order, BlockData& data,
               const Block& block);

}  // namespace bw
