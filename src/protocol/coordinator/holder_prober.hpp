#pragma once

#include "protocol/coordinator/cluster_snapshot.hpp"

namespace bw {

// Probes the silent holders of what a paused job lacks. One whose link has suddenly become slow may
// need minutes to get through to the coordinator or the ledger, but it still answers datagrams.
class HolderProber {
 public:
  explicit HolderProber(NodeContext& context) : context_(context) {}

  void probe(const ClusterSnapshot& cluster, const CoordinatorStatus& status);
  void on_answer(NodeInstanceId from) { has_answer_ = has_answer_ || probed_.contains(from); }
  bool take_answer() { return std::exchange(has_answer_, false); }

 private:
  NodeContext& context_;
  std::set<NodeInstanceId> probed_;
  Time due_at_{};
  bool has_answer_ = false;
};

}  // namespace bw
