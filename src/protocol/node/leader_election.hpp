#pragma once

// Watches the coordinator, and takes its place when it is gone. Taking over is always safe, because
// it is a compare-and-swap in the ledger. The rules here are for doing it soon, only once, and not
// back and forth across a partition.

#include <set>

#include "protocol/ledger_view.hpp"

namespace bw {

class LeaderElection {
 public:
  LeaderElection(NodeContext& context, LedgerView& ledger, bool is_bootstrap_node)
      : context_(context), ledger_(ledger), is_bootstrap_node_(is_bootstrap_node) {}

  void on_coordinator_heard(bool ledger_unreachable);
  void on_coordinator_broken() { broken_ = true; }
  void on_vote(const TakeoverVote& vote);
  void tick();

  Duration time_since_heard() const { return context_.now - heard_at_; }
  bool coordinator_unreachable() const {
    return time_since_heard() > context_.scaled_failure_timeout();
  }

 private:
  std::size_t rank() const;
  void bootstrap();
  void take_over(std::string_view why);
  void send_vote();
  bool holds_missing_blocks() const;
  void take_over_to_unpause();

  NodeContext& context_;
  LedgerView& ledger_;
  bool is_bootstrap_node_;
  Time heard_at_{};
  Time effective_at_{};  // when the coordinator was last heard and could reach the ledger
  bool broken_ = false;
  Time voted_at_{};
  std::map<NodeInstanceId, Time> voters_;
  // An unbroken run of votes from machines that hold missing blocks.
  struct Span {
    Time first;
    Time last;
  };
  std::optional<Span> holders_votes_;
  // The coordinators that this node has replaced to end a pause, and the commit at which it did so.
  std::set<NodeInstanceId> took_over_from_;
  Generation took_over_at_;
};

}  // namespace bw
