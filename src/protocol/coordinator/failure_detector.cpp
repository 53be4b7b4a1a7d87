#include "protocol/coordinator/failure_detector.hpp"

#include "protocol/relay.hpp"

namespace bw {

FailureDetector::FailureDetector(NodeContext& context, const View& view,
                                 const PreviousCoordinator& previous)
    : context_(context), began_at_(context.now), last_arrival_(context.now), epoch_(view.epoch) {
  on_view(view, {});
  for (auto& [name, peer] : peers_) {
    if (std::ranges::count(previous.away, peer.machine) > 0) peer.returned_at = context.now;
    if (peer.node.instance != previous.instance) continue;
    peer.heard_at -=
        std::min(previous.silent_for, context.scaled_failure_timeout() - Timeouts::status_interval);
    peer.suspected_since = peer.heard_at;
  }
}

void FailureDetector::on_view(const View& view, Generation generation) {
  if (std::exchange(epoch_, view.epoch) != view.epoch) {
    first_return_.reset();
    if (view.rolled_back == view.epoch) rolled_back_in_ = generation;
  }
  for (std::size_t i = 0; i < view.members.size(); ++i) {
    const NodeInfo& node = view.members[i].node;
    PeerState& peer =
        peers_.try_emplace(node.name, PeerState{.node = node, .heard_at = context_.now})
            .first->second;
    peer.machine = MachineId(i);
    if (view.members[i].has_left) peer.left_as = node.instance;
    index_[node.name] = &peer;
  }
  observers_ = std::clamp<std::size_t>(view.count_alive(), 2, 3) - 1;
}

void FailureDetector::on_heartbeat(Heartbeat heartbeat, const std::optional<Address>& relay) {
  PeerState& peer = peers_[heartbeat.node.name];
  if (!peer.heartbeat) index_[heartbeat.node.name] = &peer;
  if (peer.heartbeat && peer.node.instance == heartbeat.node.instance) {
    if (heartbeat.serial <= peer.heartbeat->serial) return;
  } else if (present(peer) && peer.node.address != heartbeat.node.address) {
    return;  // Two nodes use the same name, and the first keeps it.
  } else {
    ++peer.processes;
    if (peer.node.instance != heartbeat.node.instance) peer.suspicions.clear();
    // A restart is not counted as an arrival, or a node that keeps restarting could delay the start
    // for ever.
    if (!peer.heartbeat) last_arrival_ = peer.arrived_at = context_.now;
  }
  if (!peer.heartbeat || peer.heartbeat->incarnation != heartbeat.incarnation)
    peer.incarnation_began_at = context_.now;
  peer.node = heartbeat.node;
  peer.relay = relay;
  peer.spoke_at = context_.now;
  peer.heartbeat = std::move(heartbeat);
  if (peer.heartbeat->worker_group) peer.returned_at.reset();
  if (!peer.heartbeat->coordinator_unreachable) hear(peer);
}

void FailureDetector::on_answer(NodeInstanceId from) {
  for (auto& [name, peer] : peers_) {
    if (peer.node.instance == from) hear(peer);
  }
}

void FailureDetector::hear(PeerState& peer) {
  if (is_away(peer) && !(peer.heartbeat && peer.heartbeat->worker_group)) {
    peer.returned_at = context_.now;
    if (!first_return_) first_return_ = context_.now;
  }
  peer.heard_at = context_.now;
  peer.first_probed_at = peer.broken_at = peer.silent_at = std::nullopt;
  // An observer repeats its suspicion, unless it has itself gone.
  std::erase_if(peer.suspicions, [&](const auto& entry) {
    return context_.now - entry.second.second > context_.timeouts().failure;
  });
  if (peer.suspicions.empty()) peer.suspected_since.reset();
}

bool FailureDetector::on_suspicion(const Suspicion& suspicion) {
  using Kind = Suspicion::Kind;
  const auto found = peers_.find(suspicion.suspect);
  if (found == peers_.end() || found->second.node.instance != suspicion.instance ||
      suspicion.instance == context_.self.instance)
    return false;
  PeerState& peer = found->second;
  peer.suspicions[suspicion.observer] = {suspicion.kind, context_.now};
  if (suspicion.kind == Kind::withdrawn) peer.suspicions.erase(suspicion.observer);

  const Duration interval = context_.timeouts().probe_interval();
  bool has_fallen_silent = false;
  std::size_t urgent = 0;
  for (const auto& [observer, latest] : peer.suspicions) {
    const auto& [kind, time] = latest;
    has_fallen_silent = has_fallen_silent || kind >= Kind::silent;
    // A heartbeat or an answer that came just before a suspicion, or since, refutes it.
    if (kind == Kind::urgent && time - peer.heard_at >= interval &&
        context_.now - time < 2 * interval)
      ++urgent;
  }
  if (!has_fallen_silent && peer.suspicions.size() < observers_) {
    if (suspicion.kind == Kind::withdrawn) peer.suspected_since.reset();
  } else if (!peer.suspected_since) {
    // However late the suspicion comes, the suspect has half of the timeout left in which to
    // answer.
    peer.suspected_since =
        context_.now - std::min(suspicion.silent_for, context_.timeouts().failure / 2);
  }
  if (urgent < 2 || peer.silent_at) return false;
  peer.silent_at = context_.now;
  return true;
}

void FailureDetector::on_broken(const Address& node) {
  for (auto& [name, peer] : peers_) {
    if (peer.node.address == node && !peer.broken_at) peer.broken_at = context_.now;
  }
}

void FailureDetector::review(const View& view) {
  // A new coordinator must hear from every member, so it does not wait for a relay that is
  // suspected.
  if (context_.settings.has_relays() && context_.now - began_at_ < context_.heartbeat_timeout()) {
    for (const std::vector<const NodeInfo*>& group : groups_of(view, context_.settings)) {
      if (!peers_.at(group.back()->name).suspected_since) continue;
      for (const NodeInfo* node : group) {
        if (PeerState& peer = peers_.at(node->name); !peer.heartbeat && peer.probed_at == Time())
          probe(peer);
      }
    }
  }
  for (auto& [name, peer] : peers_) {
    if (peer.node.instance == context_.self.instance) continue;
    const bool is_member = peer.machine && view.member(*peer.machine).alive;
    if (is_member) probe_if_in_doubt(peer);
    if (!peer.silent_at && has_timed_out(peer, is_member)) peer.silent_at = context_.now;
  }
}

void FailureDetector::probe_if_in_doubt(PeerState& peer) {
  const Duration unheard = context_.now - peer.heard_at;
  const Duration interval = context_.timeouts().heartbeat();
  // Answers to the prober are no heartbeats, and only a probe from here ends the wait for a relay.
  const bool is_awaited_in_vain = context_.settings.has_relays() && !peer.heartbeat &&
                                  peer.probed_at == Time() &&
                                  context_.now - began_at_ > context_.timeouts().first_contact();
  const bool is_in_doubt = peer.broken_at || is_awaited_in_vain || unheard > 3 * interval ||
                           (peer.suspected_since && unheard > context_.timeouts().probe_interval());
  if (!is_in_doubt || (peer.first_probed_at && context_.now - peer.probed_at < interval)) return;
  probe(peer);
}

void FailureDetector::probe(PeerState& peer) {
  peer.probed_at = context_.now;
  peer.relay.reset();
  if (!peer.first_probed_at) peer.first_probed_at = context_.now;
  context_.probe_by_tcp(peer.node);
}

bool FailureDetector::has_timed_out(const PeerState& peer, bool is_member) const {
  const Timeouts& timeouts = context_.timeouts();
  const Time now = context_.now - (context_.scaled_failure_timeout() - timeouts.failure);
  if (peer.broken_at && now - *peer.broken_at >= timeouts.after_break()) return true;
  // A node that is not a member has no observers, and has nothing to lose.
  if (!is_member) return context_.now - peer.heard_at >= context_.heartbeat_timeout();
  if (peer.first_probed_at && now - *peer.first_probed_at >= timeouts.first_contact()) return true;
  return time_left(peer) <= 0s;
}

Duration FailureDetector::time_left(const PeerState& peer) const {
  if (!peer.suspected_since) return Duration::max();
  const Time heard_at = peer.heard_at > began_at_ ? peer.heard_at : Time::min();
  return std::max(*peer.suspected_since, heard_at) + context_.scaled_failure_timeout() -
         context_.now;
}

bool FailureDetector::is_reached(const PeerState& peer) const {
  const Duration unanswered = context_.now - peer.first_probed_at.value_or(context_.now);
  return present(peer) && unanswered < context_.timeouts().failure / 2;
}

std::uint32_t FailureDetector::count_heard() const {
  return std::ranges::count_if(peers_, [&](const auto& entry) { return is_reached(entry.second); });
}

// Such a fleet does not expect the old machines, and can do without their disks.
bool FailureDetector::has_new_fleet_come() const {
  const auto is_new = [&](const auto& entry) {
    return !entry.second.machine && present(entry.second);
  };
  return context_.settings.has_lasting_place &&
         std::ranges::count_if(peers_, is_new) >= context_.settings.machines;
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
  std::size_t newly_silent = 0;
  Time last_verdict = Time::min();
  Time oldest_doubt = Time::max();
  for (std::size_t i = 0; i < view.members.size(); ++i) {
    const Member& member = view.members[i];
    if (!member.alive) continue;
    const PeerState& peer = of(member);
    unheard += peer.heartbeat ? 0 : 1;
    any_survivor = any_survivor || (peer.heartbeat && peer.node.instance == member.node.instance);
    if (peer.silent_at) {
      absences.silent.emplace_back(i);
      last_verdict = std::max(last_verdict, *peer.silent_at);
      const bool has_exited = peer.broken_at && *peer.broken_at < *peer.silent_at;
      if (!has_exited && context_.now - *peer.silent_at < context_.timeouts().healing())
        ++newly_silent;
    } else if (!peer.heartbeat || time_left(peer) < 2 * context_.timeouts().probe_interval()) {
      absences.settled = false;
    } else if (peer.suspected_since) {
      oldest_doubt = std::min(oldest_doubt, peer.heard_at);
    }
  }
  // Waiting for the other suspects to answer or time out lets a whole rack be evicted in one epoch.
  if (oldest_doubt < last_verdict) absences.settled = false;
  // If most have just fallen silent the fault is probably here, and they get time to take over.
  if (2 * newly_silent > view.count_alive()) absences.settled = false;
  // The whole job had stopped, and its machines are coming back one by one.
  if (unheard > 0 && !any_survivor &&
      context_.now - began_at_ < context_.timeouts().wait_for_members() && !has_new_fleet_come()) {
    absences.settled = false;
  }
  // A partition has healed, and its machines do not all get through at the same moment.
  if (!absences.silent.empty() && first_return_ &&
      context_.now - *first_return_ < context_.timeouts().healing()) {
    absences.settled = false;
  }
  return absences;
}

bool FailureDetector::is_any_connecting() const {
  return std::ranges::any_of(peers_, [&](const auto& entry) {
    const PeerState& peer = entry.second;
    return peer.heartbeat && peer.heartbeat->coordinator_unreachable &&
           context_.now - peer.arrived_at < context_.timeouts().first_contact();
  });
}

// While the whole network is down no suspicion arrives, and so most members never become silent.
bool FailureDetector::is_away(const PeerState& peer) const {
  return peer.silent_at || (peer.first_probed_at && context_.now - *peer.first_probed_at >=
                                                        context_.scaled_failure_timeout());
}

bool FailureDetector::has_just_returned(const PeerState& peer) const {
  return peer.returned_at && context_.now - *peer.returned_at < context_.timeouts().first_contact();
}

std::vector<MachineId> FailureDetector::away(const View& view) const {
  std::vector<MachineId> away;
  for (const auto& [name, peer] : peers_) {
    if (peer.machine && view.member(*peer.machine).alive &&
        (is_away(peer) || has_just_returned(peer)))
      away.push_back(*peer.machine);
  }
  return away;
}

void FailureDetector::prolong_returns() {
  for (auto& [name, peer] : peers_) {
    if (has_just_returned(peer)) peer.returned_at = context_.now;
  }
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
                       .heard_at = peer.spoke_at,
                       .has_blocks = is_heard && peer.heartbeat->progress.slowest,
                       .is_coordinator = peer.node.instance == context_.self.instance,
                       .returned_at = peer.returned_at});
  }
  return samples;
}

}  // namespace bw
