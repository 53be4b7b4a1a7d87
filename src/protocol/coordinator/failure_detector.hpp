#pragma once

// The coordinator's roll call: what each node last said, and which are to be taken for dead.

#include "protocol/context.hpp"
#include "protocol/coordinator/link_monitor.hpp"

namespace bw {

struct PeerState {
  NodeInfo node;
  std::optional<MachineId> machine;    // once it has been admitted
  std::optional<Heartbeat> heartbeat;  // none from a member that only the ledger tells of
  Time heard_at{};                     // or when the wait for it began
  Time spoke_at{};              // its last report; one that says it is deaf does not count as heard
  Time incarnation_began_at{};  // when its present workers were first heard of
  Time arrived_at{};            // its first heartbeat
  // When it was last heard again after a silence for which it could have been evicted.
  std::optional<Time> returned_at{};
  bool broken = false;          // the connection to it, since it was last heard
  std::uint32_t processes = 0;  // how many node processes have been heard under this name
};

// The last coordinator, if there was one. It is not given the whole wait again.
struct PreviousCoordinator {
  NodeInstanceId instance;
  Duration silent_for{};
  std::vector<MachineId> did_not_hear{};  // by its last status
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

  // It has reported, and lately.
  bool present(const PeerState& peer) const;

  struct Absences {
    std::vector<MachineId> silent;
    bool settled = true;  // false while it pays to wait: more may fall silent, or come back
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
  std::optional<Time> first_return_;  // in that epoch
  Generation rolled_back_in_;         // older reports of broken links no longer matter
};

}  // namespace bw
