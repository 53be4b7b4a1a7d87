#include "protocol/coordinator/membership_policy.hpp"

#include "protocol/launches.hpp"

namespace bw {
namespace {

bool have_arrivals_ceased(const ClusterSnapshot& cluster) {
  return cluster.now - cluster.detector.last_arrival() >
         cluster.settings.timeouts.wait_for_members();
}

// A closed job puts late machines to work, so a trickle of them need not keep the rest waiting. If
// it slides they cost it nothing, and the last few are not worth a long wait.
bool may_start_without_the_rest(const ClusterSnapshot& cluster, Duration waited) {
  if (!cluster.plan.is_closed()) return false;
  const Settings& settings = cluster.settings;
  const bool has_nearly_all = 10 * cluster.detector.count_heard() >= 9 * settings.machines;
  return waited > settings.timeouts.wait_for_members() ||
         (cluster.plan.slide && has_nearly_all &&
          cluster.now - cluster.detector.last_arrival() > settings.timeouts.healing());
}

bool may_start(const ClusterSnapshot& cluster, Duration waited) {
  const FailureDetector& detector = cluster.detector;
  if (detector.is_any_connecting()) return false;
  const auto will_not_come = std::ranges::count_if(
      cluster.record.health.machines,
      [&](const auto& entry) { return !detector.peers().contains(entry.first); });
  return detector.peers().size() + will_not_come >= cluster.settings.machines ||
         have_arrivals_ceased(cluster) || may_start_without_the_rest(cluster, waited);
}

// Whether this may be the smaller side of a partition. Machines that are merely absent are no sign
// of one: some machine must have shown itself, and be out of reach.
bool may_be_outnumbered(const ClusterSnapshot& cluster) {
  const auto& peers = cluster.detector.peers();
  const std::size_t heard = cluster.detector.count_heard();
  if (2 * heard >= cluster.settings.machines) return false;
  return heard < peers.size() ||
         std::ranges::any_of(cluster.record.outsiders,
                             [&](const NodeInfo& node) { return !peers.contains(node.name); });
}

// Input that is not re-readable is safe in its source, and at risk from its loading until its
// commit. So it is not loaded while that commit cannot be made. Once it has been loaded, nothing is
// gained by waiting.
bool could_not_save_input(const ClusterSnapshot& cluster, const View& next) {
  if (cluster.view.started() && cluster.record.start_over != StartOver::as_new_job) return false;
  if (cluster.plan.rereadable || cluster.settings.may_begin_alone()) return false;
  return std::ranges::count_if(next.members, [&](const Member& member) {
           const auto& heartbeat = cluster.detector.peers().at(member.node.name).heartbeat;
           return member.alive && heartbeat && heartbeat->takes_replicas &&
                  !heartbeat->store.is_untried;
         }) < 2;
}

void evict_dead(const ClusterSnapshot& cluster, EpochChange& change) {
  for (const MachineId machine : cluster.absences.silent) change.evict(machine, "is silent");
  for (MachineId machine; machine.value < cluster.view.members.size(); machine = machine + 1) {
    const Member& member = cluster.view.member(machine);
    const std::optional<Heartbeat>& heartbeat = cluster.detector.of(member).heartbeat;
    if (heartbeat && heartbeat->incarnation != member.worker_group.incarnation)
      change.evict(machine, "lost its workers");
  }
  HealthMonitor::count_losses(cluster, change);
}

// Evicts the machines whose blocks fit neither in memory nor on the disk, if another machine may
// have room. Otherwise they keep their blocks and wait, and the job is paused.
void evict_out_of_room(const ClusterSnapshot& cluster, EpochChange& change) {
  std::vector<MemberHeartbeat> full;
  bool is_room_elsewhere = false;
  for (const MemberHeartbeat& one : cluster.heartbeats) {
    if (change.evicted[one.machine.value]) continue;
    if (!one.heartbeat.progress.spill_error.empty()) {
      full.push_back(one);
    } else if (cluster.may_work(one.machine) && !one.heartbeat.store_failing &&
               !change.health.of(one.heartbeat.node.name).quarantined) {
      is_room_elsewhere = true;
    }
  }
  if (!is_room_elsewhere) return;
  for (const auto& [machine, heartbeat] : full) {
    change.health.add(
        {Incident::Kind::cannot_spill, heartbeat.node.name, {}, heartbeat.progress.spill_error});
    change.evict(machine, "has no room for its blocks");
  }
}

// Whether some member that can take blocks is out of quarantine, or has failed less often than
// `machine`.
bool has_healthier_member_than(const Record& record, const EpochChange& change,
                               const std::string& machine) {
  return std::ranges::any_of(change.view.members, [&](const Member& member) {
    const MachineHistory& other = change.health.of(member.node.name);
    return member.alive && may_work_for(record.launch, member.worker_group.ticket) &&
           (!other.quarantined || other.failures < change.health.of(machine).failures);
  });
}

void admit_newcomers(const ClusterSnapshot& cluster, const MembershipPolicy::Situation& situation,
                     EpochChange& change) {
  std::vector<Member>& members = change.view.members;
  for (const auto& [name, peer] : cluster.detector.peers()) {
    if (!cluster.detector.present(peer)) continue;
    if (change.health.of(name).last.kind == Incident::Kind::not_started)
      change.health.machines.erase(name);
    if (!peer.heartbeat->worker_group) continue;
    const Member newcomer{peer.node, *peer.heartbeat->worker_group};
    if (peer.machine &&
        members[peer.machine->value].worker_group.incarnation == newcomer.worker_group.incarnation)
      continue;
    // Probation is waived if the machine is needed for blocks, or for the second replica of the
    // input or the result.
    const bool is_wanted_for_input =
        (cluster.record.commit || !cluster.view.started()) && cluster.is_input_unsaved();
    if (cluster.now - peer.incarnation_began_at <
            cluster.standings.of(name, change.health, cluster.now).probation &&
        has_healthier_member_than(cluster.record, change, name) && !is_wanted_for_input &&
        !(situation.wanted_for_result && situation.wanted_for_result(name, change.health))) {
      continue;
    }
    Member& member = peer.machine ? members[peer.machine->value] : members.emplace_back();
    change.health.on_admission(name, member.node.instance == newcomer.node.instance);
    member = newcomer;
    change.explain(name + " joins");
  }
}

bool is_replay_invalid(const ClusterSnapshot& cluster) {
  const auto says_so = [](const MemberHeartbeat& one) {
    return one.heartbeat.progress.replay_invalid;
  };
  return std::ranges::any_of(cluster.heartbeats, says_so) ||
         HealthMonitor::suspects_replay(cluster);
}

// Whether a member with a working store has yet to report on this generation, as when one of its
// workers is blocked. The job then waits for that member, and not for room.
bool has_room_on_a_late_member(const ClusterSnapshot& cluster) {
  for (MachineId machine; machine.value < cluster.view.members.size(); machine = machine + 1) {
    const Member& member = cluster.view.member(machine);
    const PeerState* peer = cluster.replicas.peer(machine);
    if (member.alive && cluster.may_work(machine) && cluster.current_heartbeat(member) == nullptr &&
        peer != nullptr && !peer->heartbeat->store_failing)
      return true;
  }
  return false;
}

}  // namespace

void MembershipPolicy::on_record(const Record& before, const Record& after, Time now) {
  if (before.generation != after.generation) generation_began_at_ = now;
  if (before.counters.commits != after.counters.commits) full_stores_.on_commit();
  if (!after.replayed) {
    losses_in_replay_ = 0;
  } else if (before.counters.recoveries != after.counters.recoveries) {
    if (losses_in_replay_++ == 0) replay_began_at_ = now;
  }
}

std::optional<EpochChange> MembershipPolicy::assess(const ClusterSnapshot& cluster,
                                                    const Situation& situation) {
  if (cluster.total && !cluster.total->recovering) losses_in_replay_ = 0;
  awaits_second_store_ = false;
  if (!cluster.view.started() &&
      (awaits_other_side(cluster) || !may_start(cluster, cluster.now - generation_began_at_)))
    return std::nullopt;
  if (!cluster.absences.settled) return std::nullopt;

  EpochChange change(cluster.record);
  evict_dead(cluster, change);
  evict_partitioned(cluster, change);
  evict_full_stores(cluster, situation.slowest, change);
  HealthMonitor::evict_failing_machines(cluster, change);
  evict_out_of_room(cluster, change);
  admit_newcomers(cluster, situation, change);
  if (could_not_save_input(cluster, change.view)) {
    awaits_second_store_ = have_arrivals_ceased(cluster);
    return std::nullopt;
  }

  if (cluster.record.start_over) {
    change.roll_back("the operator asked to start again");
  } else if (is_replay_invalid(cluster)) {
    change.roll_back("the replay cannot be trusted");
  } else if (is_replay_hopeless(situation.unsaved, cluster.now) &&
             !change.lost_blocks(cluster.view.placement).empty()) {
    change.roll_back("machines fail faster than their blocks can be replayed");
  }
  // The new epoch drops the checkpoint, and the next one begins afresh.
  if (is_checkpoint_stuck(cluster, situation.is_checkpoint_open))
    change.explain("the open checkpoint cannot be saved");
  return change;
}

// A short job could be over before the larger side had taken the role.
bool MembershipPolicy::awaits_other_side(const ClusterSnapshot& cluster) {
  if (!may_be_outnumbered(cluster)) {
    outnumbered_since_.reset();
    return false;
  }
  if (!outnumbered_since_) outnumbered_since_ = cluster.now;
  return cluster.now - *outnumbered_since_ < cluster.settings.timeouts.wait_for_other_side();
}

// No checkpoint is committed until a replay has caught up, and each loss starts more blocks from
// the last commit. If losses come sooner than that, only a rollback lets the job save anything. It
// is chosen once the replay has taken as long as the work that a rollback throws away, and
// as long as a quarantine, which ends the losses if one machine is their cause.
bool MembershipPolicy::is_replay_hopeless(Seconds unsaved, Time now) const {
  constexpr int min_losses = 3;
  const Seconds replaying = now - replay_began_at_;
  return losses_in_replay_ >= min_losses && replaying >= Timeouts::quarantine_after_losses &&
         replaying >= unsaved - replaying;
}

void MembershipPolicy::evict_partitioned(const ClusterSnapshot& cluster, EpochChange& change) {
  std::vector<LinkMonitor::Sample> samples = cluster.detector.link_samples(cluster.view);
  for (LinkMonitor::Sample& sample : samples) {
    if (sample.unreachable == nullptr || sample.unreachable->empty()) continue;
    for (const Hash shard :
         cluster.detector.of(cluster.view.member(sample.machine)).heartbeat->needs)
      sample.sources.push_back(cluster.replicas.holders(shard));
  }
  const LinkMonitor::Findings findings = links_.review(samples, cluster.now);
  // Machines that only hold replicas cannot stand in for the last one that may work.
  const auto must_stay = [&](MachineId machine) {
    return change.view.member(machine).alive && cluster.may_work(machine) &&
           change.view.count_alive() > 1 && count_able_to_work(cluster.record, change.view) == 1;
  };
  for (const MachineId found : findings.partitioned) {
    for (const MachineId machine :
         must_stay(found) ? links_.partitioned_from(found) : std::set{found}) {
      standings_.add({Incident::Kind::cut_off, cluster.view.member(machine).node.name},
                     cluster.now);
      change.evict(machine, "is cut off from another");
    }
  }
  for (const MachineId machine : findings.returned) {
    must_stay(machine) ? change.roll_back("messages were lost while a machine was cut off")
                       : change.evict(machine, "lost messages while it was cut off");
  }
  if (findings.must_roll_back)
    change.roll_back("messages were lost in a partition that has healed");
}

void MembershipPolicy::evict_full_stores(const ClusterSnapshot& cluster, Round slowest,
                                         EpochChange& change) {
  std::vector<FullStores::Machine> stores;
  bool is_finished = true;
  for (const auto& [machine, heartbeat] : cluster.heartbeats) {
    if (change.evicted[machine.value]) continue;
    if (cluster.may_work(machine)) {
      stores.push_back({machine, heartbeat.incarnation, heartbeat.progress.slowest.has_value(),
                        heartbeat.store_failing, heartbeat.takes_replicas});
    }
    is_finished = is_finished && heartbeat.progress.finished;
    // A machine without blocks need not be evicted. But a disk with a little room left passes each
    // probe, and would be asked for the same replica for ever.
    if (heartbeat.takes_replicas) {
      refusing_replicas_.erase(machine);
    } else if (refusing_replicas_.insert(machine).second && !heartbeat.progress.slowest) {
      standings_.add({Incident::Kind::store_full, heartbeat.node.name}, cluster.now);
    }
  }
  if (!stores.empty() && std::ranges::all_of(stores, &FullStores::Machine::is_failing) &&
      has_room_on_a_late_member(cluster))
    return;
  const FullStores::Job job{is_finished, cluster.has_outputs(), slowest};
  for (const MachineId machine : full_stores_.review(stores, job, cluster.now)) {
    const Member& member = cluster.view.member(machine);
    const std::string workers = std::to_string(member.worker_group.incarnation.value);
    standings_.add({Incident::Kind::store_full, member.node.name, {}, workers}, cluster.now);
    change.evict(machine, "cannot write to its disk");
  }
}

// A checkpoint, or the result, is stuck if the disk of a machine with blocks has failed, or if too
// few machines are left to take replicas.
bool MembershipPolicy::is_checkpoint_stuck(const ClusterSnapshot& cluster, bool is_open) const {
  if (cluster.now - generation_began_at_ < full_stores_.retry_interval(cluster.now)) return false;
  std::size_t targets = 0;
  for (const Member& member : cluster.view.members) {
    const Heartbeat* heartbeat = cluster.current_heartbeat(member);
    if (heartbeat != nullptr && heartbeat->store_failing && heartbeat->progress.slowest &&
        (is_open || heartbeat->progress.finished)) {
      return true;
    }
    const PeerState& peer = cluster.detector.of(member);
    targets += member.alive && peer.heartbeat && !peer.heartbeat->store_failing ? 1 : 0;
  }
  return is_open && cluster.replicas_needed(targets) == 0;
}

}  // namespace bw
