#pragma once

// A pattern says which blocks send to which in one round, and what the envelopes mean. The levels
// of merges and redistributions are all patterns, so the worker, checkpoints and replay treat them
// alike.

#include <blockwork/detail/plan.hpp>

#include "protocol/block_order.hpp"
#include "protocol/messages/worker.hpp"
#include "protocol/plan/block_state.hpp"

namespace bw {

class Pattern {
 public:
  virtual ~Pattern() = default;

  // How many envelopes `block` receives in this round. Each comes from a different sender.
  virtual std::size_t expects(BlockId block) const = 0;

  virtual void send(BlockData& data, const Block& block, std::vector<Envelope>& out) const = 0;

  // The envelopes are as many as expects() said, and may be in any order.
  virtual void receive(BlockData& data, const Block& block,
                       std::span<Envelope> envelopes) const = 0;
};

// Throws Malformed unless `as_expected`. If a job's callbacks are not deterministic, a replay may
// take another path through the plan than the first run did, and meet that run's envelopes. This is
// no broken invariant, so it must lead to a rollback and not to an abort.
void check_envelopes(bool as_expected);

using Patterns = std::vector<std::unique_ptr<const Pattern>>;

Patterns rounds_of(const detail::Route& route, std::uint32_t block_count);
Patterns rounds_of(const detail::GroupMerge& merge, const Decomposition& decomposition,
                   const BlockOrder& order);

// Before the first of these rounds, every block must hold its own value as its only partial value.
Patterns rounds_of(const detail::Merge& merge, const MergeChoice& choice, const BlockOrder& order);

// Every block calls this after the last round of a merge. It returns the result for a block that
// has it: see result_stride().
Bytes conclude(const detail::Merge& merge, const BlockOrder& order, bool has_result,
               BlockData& data, const Block& block);

}  // namespace bw
