#pragma once

// Keeps the latest heartbeat of each node, and decides which members are silent.
//
// The lack of heartbeats never makes a member silent. It is silent if its observers suspect it, and
// the coordinator's own probes then go unanswered too: for the failure timeout, or only briefly if
// two observers say that the job is waiting for it. A member whose heartbeats are overdue is probed
// as well, and is silent if that connection breaks or stays unanswered for far longer. This finds
// the member that is cut off from the coordinator alone, or has died along with all its observers.

#include <unordered_map>

#include "protocol/context.hpp"
#include "protocol/coordinator/link_monitor.hpp"

namespace bw {

struct PeerState {
  NodeInfo node;
  std::optional<MachineId> machine;    // once it has been admitted
  std::optional<Heartbeat> heartbeat;  // empty for a member that is known only from the record
  // When it last answered a probe or sent a heartbeat, or else when the wait for it began. A
  // heartbeat from a node that does not hear the replies counts only in `spoke_at`.
  Time heard_at{};
  Time spoke_at{};              // when its last heartbeat came
  Time incarnation_began_at{};  // when its present workers were first heard of
  Time arrived_at{};            // when its first heartbeat came
  // When it was last heard again after a silence for which it could have been evicted. This
  // outlasts a rollback, since a connection that stalled in that silence may break only afterwards.
  std::optional<Time> returned_at{};
  std::optional<Address> relay{};  // through which its last heartbeat came, unless it is in doubt
  std::uint32_t processes = 0;     // how many node processes have been heard under this name
  std::optional<NodeInstanceId> left_as{};  // the last of those that has left the job

  // Each observer's latest suspicion and its time; and since when those have added up to a doubt.
  std::map<NodeInstanceId, std::pair<Suspicion::Kind, Time>> suspicions{};
  std::optional<Time> suspected_since{};
  Time probed_at{};
  // Since it was last heard: when it was first probed, its connection broke, and it became silent.
  std::optional<Time> first_probed_at{};
  std::optional<Time> broken_at{};
  std::optional<Time> silent_at{};
};

// The previous coordinator, if there was one. The time for which it has already been silent counts
// toward its timeout.
struct PreviousCoordinator {
  NodeInstanceId instance;
  Duration silent_for{};
  std::vector<MachineId> away{};  // as in its last status
};

class FailureDetector {
 public:
  // Shorter names first, so that m2 comes before m10.
  struct ByName {
    bool operator()(const std::string& a, const std::string& b) const {
      return a.size() != b.size() ? a.size() < b.size() : a < b;
    }
  };
  using Peers = std::map<std::string, PeerState, ByName>;

  FailureDetector(NodeContext& context, const View& view, const PreviousCoordinator& previous);

  void on_view(const View& view, Generation generation);
  void on_heartbeat(Heartbeat heartbeat, const std::optional<Address>& relay = {});
  bool on_suspicion(const Suspicion& suspicion);  // Returns whether it has made the suspect silent.
  void on_answer(NodeInstanceId from);
  void on_broken(const Address& node);
  // Probes the members that are in doubt, and notes which have become silent. Call it before each
  // decision.
  void review(const View& view);

  const Peers& peers() const { return peers_; }
  const PeerState& of(const Member& member) const { return *index_.at(member.node.name); }
  Time last_arrival() const { return last_arrival_; }
  Congestion worst_congestion() const;

  // Whether the node has sent a heartbeat, and has neither fallen silent nor left.
  bool present(const PeerState& peer) const {
    return peer.heartbeat && !peer.silent_at && peer.left_as != peer.node.instance;
  }
  // See CoordinatorStatus::heard.
  std::uint32_t count_heard() const;

  struct Absences {
    std::vector<MachineId> silent;
    // False while it pays to wait before a new epoch, since more members may time out or come back.
    bool settled = true;
  };
  Absences absences(const View& view) const;

  // Whether a node that has only just begun to send heartbeats does not hear the replies yet.
  bool is_any_connecting() const;

  // See CoordinatorStatus::away.
  std::vector<MachineId> away(const View& view) const;
  // Call this while the ledger fails. No report of a broken link can be dealt with then, so the
  // time since a machine's return must not run out.
  void prolong_returns();

  // What the LinkMonitor needs to know of each live member.
  std::vector<LinkMonitor::Sample> link_samples(const View& view) const;

 private:
  bool has_new_fleet_come() const;
  bool is_reached(const PeerState& peer) const;
  bool is_away(const PeerState& peer) const;
  bool has_just_returned(const PeerState& peer) const;
  void hear(PeerState& peer);
  void probe_if_in_doubt(PeerState& peer);
  void probe(PeerState& peer);
  bool has_timed_out(const PeerState& peer, bool is_member) const;
  Duration time_left(const PeerState& peer) const;  // until a suspicion makes it silent

  NodeContext& context_;
  Peers peers_;
  // A decision looks up every member several times, and `peers_` is slow for that.
  std::unordered_map<std::string, const PeerState*> index_;
  Time began_at_;
  Time last_arrival_;
  Epoch epoch_;
  std::size_t observers_ = 0;         // that each member has in the ring
  std::optional<Time> first_return_;  // the earliest `returned_at` of that epoch
  Generation rolled_back_in_;         // Reports of broken links from before this no longer matter.
};

}  // namespace bw
