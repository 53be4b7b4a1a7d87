#pragma once

// Keeps the latest heartbeat of each node, and decides which members have timed out.

#include "protocol/context.hpp"
#include "protocol/coordinator/link_monitor.hpp"

namespace bw {

struct PeerState {
  NodeInfo node;
  std::optional<MachineId> machine;    // once it has been admitted
  std::optional<Heartbeat> heartbeat;  // empty for a member that is known only from the record
  // When it was last heard, or else when the wait for it began. A heartbeat from a node that does
  // not hear the replies does not count here, but does in `spoke_at`.
  Time heard_at{};
  Time spoke_at{};              // when its last heartbeat came
  Time incarnation_began_at{};  // when its present workers were first heard of
  Time arrived_at{};            // when its first heartbeat came
  // When it was last heard again after a silence for which it could have been evicted.
  std::optional<Time> returned_at{};
  bool broken = false;          // The connection to it has broken since it was last heard.
  std::uint32_t processes = 0;  // how many node processes have been heard under this name
};

// The previous coordinator, if there was one. The time for which it has already been silent counts
// toward its timeout.
struct PreviousCoordinator {
  NodeInstanceId instance;
  Duration silent_for{};
  std::vector<MachineId> did_not_hear{};  // the silent members in its last status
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
  void on_heartbeat(Heartbeat heartbeat);
  void on_broken(const Address& node);

  const Peers& peers() const { return peers_; }
  const PeerState& of(const Member& member) const { return peers_.at(member.node.name); }
  Time last_arrival() const { return last_arrival_; }
  Congestion worst_congestion() const;

  // Whether the node has sent a heartbeat, and has not timed out since.
  bool present(const PeerState& peer) const;

  struct Absences {
    std::vector<MachineId> silent;
    // False while it pays to wait before a new epoch, since more members may time out or come back.
    bool settled = true;
  };
  Absences absences(const View& view) const;

  // Whether a node that has only just begun to send heartbeats does not hear the replies yet.
  bool is_any_connecting() const;

  // What the LinkMonitor needs to know of each live member.
  std::vector<LinkMonitor::Sample> link_samples(const View& view) const;

 private:
  Duration time_left(const PeerState& peer) const;
  bool are_still_connecting(std::size_t unheard, std::size_t members) const;

  NodeContext& context_;
  Peers peers_;
  Time began_at_;
  Time last_arrival_;
  Epoch epoch_;
  std::optional<Time> first_return_;  // the earliest `returned_at` of that epoch
  Generation rolled_back_in_;         // Reports of broken links from before this no longer matter.
};

}  // namespace bw
