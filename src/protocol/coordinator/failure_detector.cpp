#include "protocol/coordinator/failure_detector.hpp"

namespace bw {
FailureDetector::FailureDetector(NodeContext& context, const View& view,
                                 const PreviousCoordinator& previous)
    : context_(context), began_at_(context.now), last_arrival_(context.now), epoch_(view.epoch) {
  on_view(view, {});
  const Timeouts& timeouts = context.timeouts();
  for (auto& [name, peer] : peers_) {
    peer.heard_at = context.now;
    if (std::ranges::count(previous.did_not_hear, peer.machine) > 0) peer.returned_at = context.now;
    if (peer.node.instance == previous.instance) {
      peer.heard_at -=
          std::clamp(previous.silent_for, timeouts.failure, context.scaled_failure_timeout()) -
          Timeouts::status_interval;
    } else {
      peer.heard_at += timeouts.first_heartbeat() - timeouts.failure;
    }
  }
}

void FailureDetector::on_view(const View& view, Generation generation) {
  if (std::exchange(epoch_, view.epoch) != view.epoch) {
    first_return_.reset();
    if (view.rolled_back == view.epoch) {
      rolled_back_in_ = generation;
      for (auto& [name, peer] : peers_) peer.returned_at.reset();
    }
  }
  for (std::size_t i = 0; i < view.members.size(); ++i) {
    const NodeInfo& node = view.members[i].node;
    peers_.try_emplace(node.name, PeerState{.node = node}).first->second.machine = MachineId(i);
  }
}

void FailureDetector::on_heartbeat(Heartbeat heartbeat) {
  PeerState& peer = peers_[heartbeat.node.name];
  if (peer.heartbeat && peer.node.instance == heartbeat.node.instance) {
    if (heartbeat.serial <= peer.heartbeat->serial) return;
  } else if (present(peer) && peer.node.address != heartbeat.node.address) {
    return;  // Two nodes use the same name, and the first keeps it.
  } else {
    ++peer.processes;
    // A restart is not counted as an arrival, or a node that keeps restarting could delay the start
    // for ever.
    if (!peer.heartbeat) last_arrival_ = peer.arrived_at = context_.now;
  }
  if (!peer.heartbeat || peer.heartbeat->incarnation != heartbeat.incarnation)
    peer.incarnation_began_at = context_.now;
  const bool was_admitted = !heartbeat.worker_group;
  if (!was_admitted) peer.returned_at.reset();
  if (was_admitted && !heartbeat.coordinator_unreachable && time_left(peer) <= Duration::zero()) {
    peer.returned_at = context_.now;
    if (!first_return_) first_return_ = context_.now;
  }
  peer.node = heartbeat.node;
  peer.spoke_at = context_.now;
  if (!heartbeat.coordinator_unreachable) {
    peer.heard_at = context_.now;
    peer.broken = false;
  }
  peer.heartbeat = std::move(heartbeat);
}

void FailureDetector::on_broken(const Address& node) {
  for (auto& [name, peer] : peers_) {
    if (peer.node.address != node || peer.broken) continue;
    peer.broken = true;
    // This shortens the timeout. A node that is alive will be heard again before it ends.
    peer.heard_at = std::min(peer.heard_at, context_.now - context_.timeouts().failure +
                                                context_.timeouts().after_break());
  }
}

Duration FailureDetector::time_left(const PeerState& peer) const {
  if (peer.node.instance == context_.self.instance) return context_.timeouts().failure;
  return peer.heard_at + context_.scaled_failure_timeout() - context_.now;
}

bool FailureDetector::present(const PeerState& peer) const {
  return peer.heartbeat && time_left(peer) > Duration::zero();
}

Congestion FailureDetector::worst_congestion() const {
  Congestion worst;
  for (const auto& [name, peer] : peers_) {
    if (present(peer)) worst = worse(worst, peer.heartbeat->congestion);
  }
  return worst;
}

FailureDetector::Absences FailureDetector::absences(const View& view) const {
  Absences absences;
  std::size_t unheard = 0;
  bool any_survivor = false;
  std::size_t quietly_silent = 0;
  for (std::size_t i = 0; i < view.members.size(); ++i) {
    const Member& member = view.members[i];
    if (!member.alive) continue;
    const PeerState& peer = of(member);
    const Duration left = time_left(peer);
    unheard += peer.heartbeat ? 0 : 1;
    any_survivor = any_survivor || (peer.heartbeat && peer.node.instance == member.node.instance);
    if (left <= Duration::zero()) {
      absences.silent.emplace_back(i);
      quietly_silent += !peer.broken && left > -context_.timeouts().grace_for_majority() ? 1 : 0;
    } else if (!peer.heartbeat || left < context_.timeouts().heartbeat()) {
      // Its timeout is about to end, and waiting for that lets a whole rack be evicted in one
      // epoch.
      absences.settled = false;
    }
  }
  if (2 * quietly_silent > view.count_alive()) absences.settled = false;
  // The whole job had stopped, and its machines are coming back one by one.
  if (unheard > 0 && !any_survivor &&
      context_.now - began_at_ < context_.timeouts().wait_for_members()) {
    absences.settled = false;
  }
  if (are_still_connecting(unheard, view.count_alive())) absences.settled = false;
  // A partition has healed, and its machines do not all get through at the same moment.
  if (!absences.silent.empty() && first_return_ &&
      context_.now - *first_return_ < context_.timeouts().healing()) {
    absences.settled = false;
  }
  return absences;
}

// After a takeover, every member must open a connection to this machine. The coordinator waits
// while most of them are missing, or while more keep arriving. If only a few are missing, replaying
// their blocks is quicker than waiting for them.
bool FailureDetector::are_still_connecting(std::size_t unheard, std::size_t members) const {
  const Duration waited = context_.now - began_at_;
  if (unheard < 2 || waited >= context_.timeouts().first_contact()) return false;
  // One of those that have not been heard is the previous coordinator.
  return 2 * (unheard - 1) > members || waited < 2 * (last_arrival_ - began_at_);
}

bool FailureDetector::is_any_connecting() const {
  return std::ranges::any_of(peers_, [&](const auto& entry) {
    const PeerState& peer = entry.second;
    return peer.heartbeat && peer.heartbeat->coordinator_unreachable &&
           context_.now - peer.arrived_at < context_.timeouts().first_contact();
  });
}

std::vector<LinkMonitor::Sample> FailureDetector::link_samples(const View& view) const {
  std::vector<LinkMonitor::Sample> samples;
  for (MachineId machine; machine.value < view.members.size(); machine = machine + 1) {
    const Member& member = view.member(machine);
    if (!member.alive) continue;
    const PeerState& peer = of(member);
    const bool is_heard =
        present(peer) && peer.heartbeat->incarnation == member.worker_group.incarnation;
    static const std::set<IncarnationId> none;
    const bool is_stale = is_heard && peer.heartbeat->progress.generation < rolled_back_in_;
    samples.push_back({.machine = machine,
                       .incarnation = member.worker_group.incarnation,
                       .unreachable = is_stale   ? &none
                                      : is_heard ? &peer.heartbeat->unreachable
                                                 : nullptr,
                       .heard_at = peer.heard_at,
                       .has_blocks = is_heard && peer.heartbeat->progress.slowest,
                       .is_coordinator = peer.node.instance == context_.self.instance,
                       .returned_at = peer.returned_at});
  }
  return samples;
}

}  // namespace bw
