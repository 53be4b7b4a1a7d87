#pragma once

#include "protocol/ledger_view.hpp"

namespace bw {

// Keeps a paused job from giving up on replicas that this machine holds, while it cannot reach the
// coordinator. The sign is a change of the record, so no redo can be decided in ignorance of it.
// It also keeps a coordinator that hears few members from taking the others for dead.
class HolderSign {
 public:
  HolderSign(NodeContext& context, LedgerView& ledger) : context_(context), ledger_(ledger) {}

  // `holds` is as in the heartbeat.
  void tick(bool misses_coordinator, const std::set<Hash>& holds);

 private:
  bool is_awaited(const std::set<Hash>& holds) const;
  bool is_missed_with_most_others() const;

  NodeContext& context_;
  LedgerView& ledger_;
  std::uint64_t signs_seen_ = 0;
  std::optional<Time> due_at_;
};

}  // namespace bw
