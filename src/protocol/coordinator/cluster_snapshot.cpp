#include "protocol/coordinator/cluster_snapshot.hpp"

namespace bw {

// A record that was read from the ledger has new pointers even to what has not changed. Taking its
// commit for a new one does no harm.
void RecordVersions::on_record(const Record& before, const Record& after) {
  if (!before.view || before.view->epoch != after.view->epoch) view = after.version;
  if (before.commit != after.commit || before.lasting != after.lasting) commit = after.version;
}

ClusterSnapshot::ClusterSnapshot(const NodeContext& context, const Record& record,
                                 RecordVersions versions, const FailureDetector& detector,
                                 const Standings& standings, Notes& notes)
    : plan(context.plan),
      settings(context.settings),
      now(context.now),
      record(record),
      view(*record.view),
      versions(versions),
      detector(detector),
      standings(standings),
      absences(detector.absences(view)),
      heartbeats(current_heartbeats()),
      total(total_progress()),
      replicas(detector, standings, view, record, now),
      is_any_leaving(is_any_present(&Heartbeat::leaving)),
      goes_on(
          std::ranges::any_of(replicas.staying(), [&](MachineId one) { return may_work(one); })),
      notes_(notes) {}

const Heartbeat* ClusterSnapshot::current_heartbeat(const Member& member) const {
  const std::optional<Heartbeat>& heartbeat = detector.of(member).heartbeat;
  const bool is_current = member.alive && heartbeat && !view.awaits_word() &&
                          heartbeat->incarnation == member.worker_group.incarnation &&
                          heartbeat->progress.generation == record.generation;
  return is_current ? &*heartbeat : nullptr;
}

std::vector<MemberHeartbeat> ClusterSnapshot::current_heartbeats() const {
  std::vector<MemberHeartbeat> current;
  for (MachineId machine; machine.value < view.members.size(); machine = machine + 1) {
    if (const Heartbeat* heartbeat = current_heartbeat(view.member(machine)))
      current.push_back({machine, *heartbeat});
  }
  return current;
}

std::optional<Progress> ClusterSnapshot::total_progress() const {
  if (heartbeats.empty() || heartbeats.size() < view.count_alive()) return std::nullopt;
  Progress sum = heartbeats.front().heartbeat.progress;
  for (const auto& [machine, heartbeat] : std::span(heartbeats).subspan(1))
    combine(sum, heartbeat.progress);
  return sum;
}

bool ClusterSnapshot::is_any_present(const std::function<bool(const Heartbeat&)>& test) const {
  return std::ranges::any_of(detector.peers(), [&](const auto& entry) {
    return detector.present(entry.second) && test(*entry.second.heartbeat);
  });
}

// A job that never had a second machine keeps one replica to resume from. But a job that has lost
// all machines but one must not replace a commit that has two replicas. Input that is not
// re-readable is better on one disk than on none, and then gets its second replica by a repair.
std::size_t ClusterSnapshot::replicas_needed(std::size_t targets) const {
  if (is_input_unsaved() && !record.commit) return std::min<std::size_t>(targets, 2);
  if (is_input_unsaved() && !is_commit_at_risk()) return 0;
  if (targets >= 2) return 2;
  return view.members.size() == 1 && settings.may_begin_alone() ? targets : 0;
}

bool ClusterSnapshot::is_input_unsaved() const {
  return !plan.rereadable && !settings.may_begin_alone() &&
         !(record.commit && settings.may_go_on_from(*record.commit));
}

bool ClusterSnapshot::awaits_second_copy_of_input() const {
  return view.started() && is_input_unsaved() && replicas_needed(replicas.targets().size()) == 0;
}

bool ClusterSnapshot::is_leaving(MachineId machine) const {
  const std::optional<Heartbeat>& heartbeat = detector.of(view.member(machine)).heartbeat;
  return heartbeat && heartbeat->leaving;
}

bool ClusterSnapshot::is_about_to_stop() const {
  return is_any_present([&](const Heartbeat& one) {
    const bool has_work = one.progress.slowest.has_value();
    return (one.leaving && goes_on ? has_work : one.save_soon) && one.version == record.version;
  });
}

bool ClusterSnapshot::seems_dead(const PeerState& peer) const {
  return peer.suspected_since && now - std::max(peer.heard_at, *peer.suspected_since) >
                                     detector.worst_congestion().scaled_for_congestion(
                                         settings.timeouts.before_dealing_again());
}

bool ClusterSnapshot::is_commit_at_risk() const {
  return record.commit && std::ranges::any_of(record.commit->shards, [&](const Shard& shard) {
           return replicas.holders(shard.manifest).empty();
         });
}

}  // namespace bw
