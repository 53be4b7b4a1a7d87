#pragma once

#include "protocol/coordinator/output_driver.hpp"
#include "protocol/coordinator/replica_planner.hpp"

namespace bw {

// Sends each node its HeartbeatReply: at once if that has changed, and otherwise at the rate of
// heartbeats.
class ReplySender {
 public:
  // What the other policies want of the nodes.
  struct Contents {
    Checkpoint checkpoint;
    const ReplicaPlanner::Requests& requests;
    const OutputDriver& output;
    bool ledger_unreachable = false;
    bool is_paused = false;
    Round slowest{};
  };

  explicit ReplySender(NodeContext& context) : context_(context) {}

  // Call it after each decision.
  void send(const ClusterSnapshot& cluster, const Contents& contents);

 private:
  struct Sent {
    HeartbeatReply reply;
    Time reply_at{};
  };

  void send_to(const ClusterSnapshot& cluster, const Contents& contents, const PeerState& peer);

  NodeContext& context_;
  std::unordered_map<const PeerState*, Sent> sent_;
  std::uint64_t serial_ = 0;                     // of the last reply
  std::map<Address, HeartbeatReplies> batches_;  // by relay, during send()
};

}  // namespace bw
