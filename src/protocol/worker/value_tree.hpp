#pragma once

// Hands merged values back. A worker needs each only once, however many blocks it has, so values
// go down a tree of workers: one relay on each machine, and the root block's worker at the top.
// Each asks the one above it, which makes a new tree after a failure nothing special.

#include <map>
#include <set>

#include "protocol/messages.hpp"

namespace bw {

class ValueTree {
 public:
  using Send = std::function<void(WorkerId to, PeerMessage::Body body)>;

  ValueTree(Round start, Send send) : forgotten_(start), send_(std::move(send)) {}

  // If the root runs again, what it gave out before must be confirmed by what it gives out now.
  void on_epoch(const Placement& placement, WorkerId self, BlockId root, bool root_is_restored);

  void need(Round round);
  const Bytes* find(Round round) const;

  // These return false if replay cannot be trusted: the value is gone, or has changed.
  [[nodiscard]] bool on_wanted(WorkerId child, Round round);
  [[nodiscard]] bool on_given(Round round, const Bytes& value);

  bool confirmed() const { return unconfirmed_.empty(); }
  Round latest() const { return values_.empty() ? Round() : values_.rbegin()->first; }
  std::size_t bytes() const { return bytes_; }
  void forget_through(Round round);

 private:
  bool has_confirmed(Round round) const {
    return values_.contains(round) && !unconfirmed_.contains(round);
  }

  Round forgotten_;
  Send send_;
  std::optional<WorkerId> parent_;
  std::map<Round, Bytes> values_;
  std::size_t bytes_ = 0;
  std::set<Round> unconfirmed_;
  std::map<Round, std::vector<WorkerId>> asked_;  // of the parent, and the children that wait
};

}  // namespace bw
