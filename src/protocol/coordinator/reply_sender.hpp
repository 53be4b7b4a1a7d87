#pragma once

#include <deque>

#include "protocol/coordinator/output_driver.hpp"
#include "protocol/coordinator/replica_planner.hpp"
#include "protocol/lasting/copy_planner.hpp"
#include "protocol/segments/dealer.hpp"

namespace bw {

// Sends each node its HeartbeatReply: at once if that has changed, and otherwise at the rate of
// heartbeats. It also sends the record to any node that the relay tree has not brought up to date.
class ReplySender {
 public:
  // What the other policies want of the nodes.
  struct Contents {
    Checkpoint checkpoint;
    const ReplicaPlanner::Requests& requests;
    const OutputDriver& output;
    const CopyPlanner& copies;
    bool ledger_unreachable = false;
    bool is_paused = false;
    Round slowest{};
    const Dealer* dealer = nullptr;
    SpeedTrials trials{};
  };

  explicit ReplySender(NodeContext& context) : context_(context) {}

  // Call it after each decision.
  void send(const ClusterSnapshot& cluster, const Contents& contents);

 private:
  struct Sent {
    HeartbeatReply reply;
    Time reply_at{};
    Time record_at{};             // directly, or down the tree
    std::uint32_t processes = 0;  // see PeerState::processes
    bool awaits_view = false;
  };

  void send_to(const ClusterSnapshot& cluster, const Contents& contents, const PeerState& peer,
               bool is_member, Sent& sent);
  void send_record(const ClusterSnapshot& cluster, const PeerState& peer, bool is_member,
                   Sent& sent);
  void send_views(const ClusterSnapshot& cluster);
  void send_update(const ClusterSnapshot& cluster, const PeerState& peer, Sent& sent);

  NodeContext& context_;
  std::unordered_map<const PeerState*, Sent> sent_;
  std::uint64_t serial_ = 0;                     // of the last reply
  std::map<Address, HeartbeatReplies> batches_;  // by relay, during send()
  std::deque<const PeerState*> awaiting_view_;
  Time views_sent_until_{};  // see Timeouts::view_time_per_member
};

}  // namespace bw
