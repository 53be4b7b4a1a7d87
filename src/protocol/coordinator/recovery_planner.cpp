#include "protocol/coordinator/recovery_planner.hpp"

#include <fmt/format.h>

#include "protocol/coordinator/forecaster.hpp"
#include "protocol/coordinator/health_monitor.hpp"
#include "protocol/launches.hpp"
#include "protocol/plan_state.hpp"

namespace bw {
namespace {

using Kind = EpochChange::Kind;

// The dealer of a job that slides sees to the windows of evicted machines. Such a job goes back to
// its commit only if no machine that has worked for it is left, or the analyst has asked for that.
bool loses_every_window(const ClusterSnapshot& cluster, const EpochChange& change) {
  bool is_any_left = false;
  for (MachineId machine; machine.value < change.evicted.size(); machine = machine + 1) {
    is_any_left = is_any_left || (cluster.view.member(machine).alive &&
                                  !change.evicted[machine.value] && cluster.may_work(machine));
  }
  return !cluster.view.started() || !is_any_left ||
         (change.loses_windows && cluster.settings.recovery == Recovery::rollback);
}

// If the work passes to another launch, no block stays where it is.
BlockRanges lost_blocks(const ClusterSnapshot& cluster, const EpochChange& change) {
  if (cluster.plan.slide)
    return loses_every_window(cluster, change) ? cluster.every_block() : BlockRanges();
  const std::optional<LaunchId> launch = launch_for(cluster.record, change.view);
  const auto is_out_of_launch = [&](const Placement::Range& range) {
    return !may_work_for(launch, cluster.view.member(range.worker.machine).worker_group.ticket);
  };
  const Placement& placement = cluster.view.placement;
  return !placement.ranges.empty() && std::ranges::none_of(placement.ranges, is_out_of_launch)
             ? change.lost_blocks(placement)
             : cluster.every_block();
}

// Returns nothing if all that has to be restored has a live replica. Otherwise it returns every
// block that has none, so that the operator learns of all the machines that may be needed.
BlockRanges find_missing(const ClusterSnapshot& cluster, const ReplicaMap& replicas,
                         const BlockRanges& to_restore) {
  const std::shared_ptr<const Commit>& commit = cluster.record.commit;
  if (!commit) return {};
  // No block can go on without the output that the commit covers.
  for (const Shard* log : commit->logs()) {
    if (!replicas.can_be_had(*log)) return cluster.every_block();
  }
  std::set<Hash> being_restored;
  for (const auto& [machine, heartbeat] : cluster.heartbeats) {
    being_restored.insert(heartbeat.needs.begin(), heartbeat.needs.end());
  }
  std::vector<BlockRange> without_replica;
  bool is_wanted = false;
  for (const Shard& shard : commit->shards) {
    if (replicas.can_be_had(shard)) continue;
    without_replica.insert(without_replica.end(), shard.blocks.begin(), shard.blocks.end());
    is_wanted =
        is_wanted || !intersection(shard.blocks, to_restore).empty() ||
        (!to_restore.empty() && shard.blocks.back().contains(plan_state_id(cluster.plan))) ||
        being_restored.contains(shard.manifest);
  }
  if (!is_wanted) return {};
  const BlockRanges everything = cluster.every_block();
  const BlockRanges blocks = intersection(normalized(std::move(without_replica)), everything);
  // If only the plan state is missing, no block can go on either.
  return blocks.empty() ? everything : blocks;
}

// A holder that is not admitted may be out of reach, and be heard only briefly after each restart.
bool restores_from_non_member(const ClusterSnapshot& cluster) {
  const auto is_member = [&](MachineId one) { return cluster.view.member(one).alive; };
  return cluster.is_any_present([&](const Heartbeat& heartbeat) {
    return std::ranges::any_of(heartbeat.needs, [&](Hash shard) {
      const std::vector<MachineId>& holders = cluster.replicas.holders(shard);
      return !holders.empty() && std::ranges::none_of(holders, is_member);
    });
  });
}

// The loss of such a machine counts as a recovery even if its roles had kept it without blocks.
bool evicts_a_sound_machine(const ClusterSnapshot& cluster, const EpochChange& change) {
  for (std::size_t i = 0; i < change.evicted.size(); ++i) {
    const std::string& name = cluster.view.members[i].node.name;
    if (change.evicted[i] && !change.view.members[i].has_left &&
        cluster.standings.of(name, cluster.record.health, cluster.now).demerits ==
            Standing().demerits)
      return true;
  }
  return false;
}

Event event_for(const ClusterSnapshot& cluster, Kind kind, bool loses_work) {
  if (!cluster.view.started()) return Event::start;
  if (kind == Kind::move) return Event::move_by_replay;
  if (kind == Kind::rollback) return Event::rollback;
  return loses_work ? Event::replay : Event::epoch;
}

// No member may work, but the commit still needs two replicas, and only members are given any.
// Holding them takes only a node, so new workers alone are no reason for an epoch.
std::optional<Record> admit_holders(const ClusterSnapshot& cluster, EpochChange change) {
  View& view = change.view;
  const auto adds_no_node = [](const Member& was, const Member& is) {
    return !is.alive || (was.alive && was.node.instance == is.node.instance);
  };
  if (std::ranges::equal(cluster.view.members, view.members, adds_no_node)) return std::nullopt;
  view.epoch = view.epoch + 1;
  view.has_only_holders = true;

  Record next = cluster.record;
  next.generation = next.generation + 1;
  next.outsiders.clear();
  note_quarantines(cluster, change.health);
  cluster.note_if_recorded(Event::epoch, change.why);
  next.health = std::move(change.health);
  next.view = std::make_shared<View>(std::move(view));
  return next;
}

}  // namespace

std::optional<Record> RecoveryPlanner::plan(const ClusterSnapshot& cluster, EpochChange change,
                                            const Burdens& burdens, const LossPolicy& losses) {
  const Record& record = cluster.record;
  awaits_word_ = (change.is_needed() || cluster.view.awaits_word()) &&
                 change.view.count_alive() > 0 && record.has_saved_work() && !record.start_over &&
                 count_able_to_work(record, change.view) == 0;
  if (awaits_word_) {
    missing_.clear();
    return admit_holders(cluster, std::move(change));
  }
  LossPolicy::restart_if_asked(cluster, change);
  losses.reinstate_if_whole(cluster, change);
  // A restore that is under way may lose its last source, without any need for a new epoch.
  const auto is_restoring = [](const Heartbeat& one) { return !one.needs.empty(); };
  if (!change.is_needed() && !cluster.is_any_present(is_restoring)) {
    missing_.clear();
    return std::nullopt;
  }
  const BlockRanges everything = cluster.every_block();
  const BlockRanges lost = lost_blocks(cluster, change);
  if (lost == everything || (!lost.empty() && cluster.settings.recovery == Recovery::rollback))
    change.kind = Kind::rollback;

  // Unlike the snapshot's map, this one counts the replicas of machines that join in this change.
  const ReplicaMap replicas(cluster.detector, cluster.standings, change.view, cluster.record,
                            cluster.now);
  const BlockRanges missing =
      find_missing(cluster, replicas, change.kind == Kind::rollback ? everything : lost);
  if (!missing.empty() && !change.origin) {
    if (!replicas.sources().is_looking() && pause(cluster, replicas, missing))
      losses.redo_if_due(cluster, change);
    if (!change.origin) return std::nullopt;
  }
  // The pause, and the time that it has lasted, stand until the ledger has taken the new lineage.
  if (change.origin && change.view.count_alive() > 0)
    return begin_epoch(cluster, std::move(change), replicas, burdens);
  // The restore goes on, but a pause ends only once it has succeeded.
  if (!change.is_needed() && restores_from_non_member(cluster)) return std::nullopt;
  if (!std::exchange(missing_, {}).empty()) host_.note(Event::unpause, "every block has a replica");
  if (!change.is_needed() || change.view.count_alive() == 0) return std::nullopt;
  return begin_epoch(cluster, std::move(change), replicas, burdens);
}

void RecoveryPlanner::on_record(const Record& before, const Record& after) {
  if (before.lineage.number != after.lineage.number && !std::exchange(missing_, {}).empty())
    host_.note(Event::unpause, "the job no longer needs those blocks");
}

// Returns false, and announces nothing, while some node may still find the replicas on its disk.
bool RecoveryPlanner::pause(const ClusterSnapshot& cluster, const ReplicaMap& replicas,
                            const BlockRanges& missing) {
  const auto may_find_more = [&](const Heartbeat& one) {
    return one.checking || one.version < cluster.versions.commit;
  };
  if (cluster.is_any_present(may_find_more)) return false;
  missing_manifests_.clear();
  for (const Shard* part : cluster.record.commit->parts()) {
    if (!replicas.can_be_had(*part)) missing_manifests_.insert(part->manifest);
  }
  if (std::exchange(missing_, missing) != missing)
    host_.note(Event::pause, fmt::format("{} blocks have no live replica", count_blocks(missing)));
  return true;
}

Record RecoveryPlanner::begin_epoch(const ClusterSnapshot& cluster, EpochChange change,
                                    const ReplicaMap& replicas, const Burdens& burdens) const {
  const BlockRanges lost = lost_blocks(cluster, change);
  View& view = change.view;
  view.epoch = view.epoch + 1;
  view.placement = place_blocks(cluster, change, lost, burdens);
  if (change.kind == Kind::rollback) {
    view.rolled_back = view.epoch;
    for (Placement::Range& range : view.placement.ranges) range.since = view.epoch;
  }

  Record next = cluster.record;
  next.generation = next.generation + 1;
  if (change.kind == Kind::rollback) next.launch = launch_for(cluster.record, view);
  if (change.origin) begin_lineage(cluster, *change.origin, next);
  next.commit = replicas.with_holders(next.commit);
  if (!next.commit) next.lasting = nullptr;
  next.start_over = StartOver::not_asked;
  next.outsiders.clear();
  next.replayed = change.kind != Kind::rollback && (next.replayed || !lost.empty());
  const bool loses_work = !lost.empty() || change.loses_windows;
  if (cluster.view.started() && (loses_work || evicts_a_sound_machine(cluster, change))) {
    next.counters.recoveries += change.kind == Kind::move ? 0 : 1;
    next.counters.blocks_moved += count_moved(cluster.view.placement, view.placement);
  } else if (change.places_anew) {
    next.counters.blocks_moved += count_moved(cluster.view.placement, view.placement);
  }
  note_quarantines(cluster, change.health);
  cluster.note_if_recorded(event_for(cluster, change.kind, loses_work), change.why);
  next.health = std::move(change.health);
  next.view = std::make_shared<View>(std::move(view));
  return next;
}

Placement RecoveryPlanner::place_blocks(const ClusterSnapshot& cluster, const EpochChange& change,
                                        const BlockRanges& lost, const Burdens& burdens) const {
  if (lost.empty() && !cluster.plan.slide && !change.places_anew) return cluster.view.placement;
  const std::vector<Capacity> machines = capacities(cluster, change.view, change.health, burdens);
  const detail::Plan& plan = cluster.plan;
  // No block of a job that slides has a place of its own. This one range only says that the job has
  // started, and since when its work counts.
  if (plan.slide)
    return {{{cluster.every_block().front(), {machines.at(0).machine}, change.view.rolled_back}}};
  const Epoch epoch = change.view.epoch;
  return change.places_anew || count_blocks(lost) == cluster.block_count()
             ? place_all(plan, machines, epoch)
             : reassign(cluster.view.placement, lost, plan.hints, machines, epoch,
                        mean_backlog(cluster));
}

}  // namespace bw
