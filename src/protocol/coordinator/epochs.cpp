// Starting, recovering and resuming are one operation: a new epoch, with its members, its placement
// and the blocks to restore.

#include <fmt/format.h>

#include "protocol/coordinator.hpp"
#include "protocol/plan_state.hpp"

namespace bw {
namespace {

// The links of the first few exchanges, which is enough to judge a placement by.
std::vector<Links> exchanges_of(const detail::Plan& plan) {
  constexpr std::size_t most = 4;
  std::vector<Links> links;
  for (const detail::Step& step : plan.steps) {
    const auto* exchange = std::get_if<detail::Exchange>(&step);
    if (exchange != nullptr && links.size() < most) links.push_back(exchange->links);
  }
  return links;
}

}  // namespace

BlockRanges blocks_on(const Placement& placement, const std::vector<bool>& machines) {
  std::vector<BlockRange> blocks;
  for (const Placement::Range& run : placement.ranges) {
    if (machines[run.worker.machine.value]) blocks.push_back(run.blocks);
  }
  return normalized(std::move(blocks));
}

std::optional<Record> Coordinator::change_epoch() {
  if (!view().started() && !may_start()) return std::nullopt;
  const FailureDetector::Absences absences = failure_detector_.absences(view());
  if (!absences.settled) return std::nullopt;

  Change change = assess_members(absences.silent);
  if (change.why.empty() && !is_anyone_restoring()) {
    missing_.clear();
    return std::nullopt;
  }
  const BlockRanges everything = context_.every_block();
  const BlockRanges lost = view().started() ? blocks_on(view().placement, change.lost) : everything;
  change.rollback = change.rollback || lost == everything ||
                    (!lost.empty() && context_.settings.recovery == Recovery::rollback);

  // Copies count wherever a node that is present has them, even one that has never been a member.
  const ReplicaMap copies(failure_detector_, change.view, record().generation);
  const BlockRanges missing = find_missing(copies, change.rollback ? everything : lost);
  if (!missing.empty()) {
    const bool is_checking = std::ranges::any_of(failure_detector_.peers(), [&](const auto& entry) {
      const PeerState& peer = entry.second;
      return failure_detector_.present(peer) &&
             (peer.heartbeat->checking || peer.heartbeat->version < commit_version_);
    });
    if (is_checking || missing == missing_) return std::nullopt;
    context_.host.note(Event::pause,
                       fmt::format("{} blocks have no live copy", count_blocks(missing)));
    missing_ = missing;
    return std::nullopt;
  }
  if (!std::exchange(missing_, {}).empty())
    context_.host.note(Event::unpause, "every block has a copy");
  if (change.why.empty() || change.view.count_alive() == 0) return std::nullopt;
  return begin_epoch(std::move(change), lost, copies);
}

bool Coordinator::may_start() const {
  if (failure_detector_.is_any_connecting()) return false;
  const auto will_not_come = std::ranges::count_if(
      record().health.machines,
      [&](const auto& entry) { return !failure_detector_.peers().contains(entry.first); });
  return failure_detector_.peers().size() + will_not_come >= context_.settings.machines ||
         context_.now - failure_detector_.last_arrival() > context_.timeouts().wait_for_members();
}

// Finds every reason for a new epoch.
Coordinator::Change Coordinator::assess_members(const std::vector<MachineId>& silent) {
  Change change{view(), record().health, std::vector<bool>(view().members.size())};
  change.view.placement = {};  // not worth copying yet
  for (const MachineId machine : silent) change.evict(machine, "is silent");
  for (std::size_t i = 0; i < view().members.size(); ++i) {
    const Member& member = view().members[i];
    const std::optional<Heartbeat>& heartbeat = failure_detector_.of(member).heartbeat;
    if (heartbeat && heartbeat->incarnation != member.worker_group.incarnation)
      change.evict(MachineId(i), "lost its workers");
  }
  count_losses(change);
  evict_unhealthy(change);
  evict_failing_machines(change);
  evict_full_machines(change);
  admit_newcomers(change);

  if (must_roll_back()) {
    change.rollback = true;
    change.explain(record().start_over ? "the operator asked to start again"
                                       : "replay is in doubt");
  }
  if (is_checkpoint_stuck()) change.explain("the open cut cannot be saved");
  return change;
}

void Coordinator::Change::evict(MachineId machine, std::string_view reason) {
  Member& member = view.members[machine.value];
  if (!std::exchange(member.alive, false)) return;
  lost[machine.value] = true;
  explain(fmt::format("{} {}", member.node.name, reason));
}

void Coordinator::Change::explain(std::string_view reason) {
  constexpr std::size_t longest = 200;
  if (why.size() < longest) why += fmt::format("{}{}", why.empty() ? "" : "; ", reason);
}

bool Coordinator::Change::has_healthier_member_than(const std::string& machine) const {
  return std::ranges::any_of(view.members, [&](const Member& member) {
    const MachineHistory& other = health.of(member.node.name);
    return member.alive && (!other.quarantined || other.failures < health.of(machine).failures);
  });
}

// Those that are cut off from others, or cannot write. They come straight back as newcomers, so
// that their copies stay within reach.
void Coordinator::evict_unhealthy(Change& change) {
  const auto expel = [&](MachineId machine, std::string_view why) {
    failure_detector_.avoid(machine);
    change.evict(machine, why);
  };
  const LinkMonitor::Findings links = failure_detector_.review_links(view());
  for (const MachineId machine : links.cut_off) expel(machine, "is cut off from another");
  for (const MachineId machine : links.returned)
    change.evict(machine, "lost messages while it was cut off");
  if (links.must_roll_back) {
    change.rollback = true;
    change.explain("messages were lost in a partition that has healed");
  }

  std::vector<FullStores::Machine> stores;
  Progress total{.finished = true};
  for (std::size_t i = 0; i < view().members.size(); ++i) {
    const Heartbeat* heartbeat = current_heartbeat(change.view.members[i]);
    if (heartbeat == nullptr) continue;
    stores.push_back({MachineId(i), heartbeat->incarnation, heartbeat->progress.slowest.has_value(),
                      heartbeat->store_failing, heartbeat->takes_replicas});
    combine(total, heartbeat->progress);
  }
  const FullStores::Job job{total.finished, has_outputs(), status_.round};
  for (const MachineId machine : full_stores_.review(stores, job, context_.now)) {
    expel(machine, "cannot write to its disk");
  }
}

void Coordinator::admit_newcomers(Change& change) const {
  std::vector<Member>& members = change.view.members;
  for (const auto& [name, peer] : failure_detector_.peers()) {
    if (!failure_detector_.present(peer)) continue;
    if (change.health.of(name).last.kind == Incident::Kind::not_started)
      change.health.machines.erase(name);
    if (!peer.heartbeat->worker_group) continue;
    const Member newcomer{peer.node, *peer.heartbeat->worker_group};
    if (peer.machine &&
        members[peer.machine->value].worker_group.incarnation == newcomer.worker_group.incarnation)
      continue;
    // Probation is waived if the machine is needed: for blocks, or for the result's second replica.
    if (context_.now - peer.incarnation_began_at < probation(change.health.of(name)) &&
        change.has_healthier_member_than(name) &&
        !is_worth_trying_for_replica(name, change.health)) {
      continue;
    }
    (peer.machine ? members[peer.machine->value] : members.emplace_back()) = newcomer;

    change.explain(name + " joins");
  }
}

bool Coordinator::must_roll_back() const {
  const auto is_suspect = [&](const CurrentHeartbeat& one) {
    const Progress& progress = one.heartbeat.progress;
    return progress.replay_invalid ||
           (progress.failure && !find_exception(view().member(one.machine)));
  };
  return record().start_over || std::ranges::any_of(current_heartbeats(), is_suspect);
}

// A disk has failed, or too few machines are left to take copies.
bool Coordinator::is_checkpoint_stuck() const {
  if (context_.now - generation_began_at_ < full_stores_.retry_interval(context_.now)) return false;
  const bool is_open = checkpoints_.is_open();
  std::size_t replica_targets = 0;
  for (const Member& member : view().members) {
    const Heartbeat* heartbeat = current_heartbeat(member);
    if (heartbeat != nullptr && heartbeat->store_failing && heartbeat->progress.slowest &&
        (is_open || heartbeat->progress.finished)) {
      return true;
    }
    const PeerState& peer = failure_detector_.of(member);
    replica_targets += member.alive && peer.heartbeat && !peer.heartbeat->store_failing ? 1 : 0;
  }
  return is_open && replicas_needed(replica_targets) == 0;
}

bool Coordinator::is_anyone_restoring() const {
  return std::ranges::any_of(failure_detector_.peers(), [&](const auto& entry) {
    return failure_detector_.present(entry.second) && !entry.second.heartbeat->needs.empty();
  });
}

// If anything that has to be restored has no live copy: all the blocks that have none.
BlockRanges Coordinator::find_missing(const ReplicaMap& copies,
                                      const BlockRanges& to_restore) const {
  if (!record().commit || record().start_over) return {};
  // No block can go on without the output that the commit covers.
  const Hash output = record().commit->output.manifest;
  if (output != Hash() && copies.holders(output).empty()) return context_.every_block();
  std::set<Hash> being_restored;
  for (const auto& [machine, heartbeat] : current_heartbeats()) {
    being_restored.insert(heartbeat.needs.begin(), heartbeat.needs.end());
  }
  std::vector<BlockRange> without_copy;
  bool is_wanted = false;
  for (const Shard& shard : record().commit->shards) {
    if (!copies.holders(shard.manifest).empty()) continue;
    without_copy.insert(without_copy.end(), shard.blocks.begin(), shard.blocks.end());
    is_wanted =
        is_wanted || !intersection(shard.blocks, to_restore).empty() ||
        (!to_restore.empty() && shard.blocks.back().contains(plan_state_id(context_.plan))) ||
        being_restored.contains(shard.manifest);
  }
  if (!is_wanted) return {};
  const BlockRanges everything = context_.every_block();
  const BlockRanges blocks = intersection(normalized(std::move(without_copy)), everything);
  return blocks.empty() ? everything : blocks;  // without the plan state, no block can go on
}

// The machines that are to get blocks: those in the best standing that there is. A failing disk
// counts for most, then a quarantine, by its length and its failures, then a broken link.
std::vector<Capacity> Coordinator::capacities(const View& view, const Health& health) const {
  std::vector<Capacity> best;
  std::optional<std::tuple<bool, std::int64_t, std::int64_t, bool>> best_standing;
  for (std::size_t i = 0; i < view.members.size(); ++i) {
    const Member& member = view.members[i];
    if (!member.alive) continue;
    const PeerState& peer = failure_detector_.of(member);
    const MachineHistory& history = health.of(member.node.name);
    const std::optional standing =
        std::tuple(!peer.heartbeat->store_failing,
                   history.quarantined ? -std::int64_t{history.quarantine_seconds} : 0,
                   history.quarantined ? -std::int64_t{history.failures} : 0,
                   !failure_detector_.is_avoided(peer));
    if (standing > best_standing) best.clear();
    best_standing = std::max(best_standing, standing);
    if (standing == best_standing) {
      best.push_back({MachineId(i), static_cast<std::uint16_t>(member.worker_group.ports.size())});
    }
  }
  return best;
}

Record Coordinator::begin_epoch(Change change, const BlockRanges& lost,
                                const ReplicaMap& copies) const {
  View& next_view = change.view;
  const Epoch epoch = next_view.epoch = view().epoch + 1;
  std::vector<Capacity> machines = capacities(next_view, change.health);
  // Having few blocks, a slow machine would be the first to get lost ones.
  const auto is_slow = [&](const Capacity& one) {
    return rebalancer_.slowness().contains(one.machine);
  };
  if (!std::ranges::all_of(machines, is_slow)) std::erase_if(machines, is_slow);
  const PlacementHints& hints = context_.plan.hints;
  Placement& placement = next_view.placement;
  if (count_blocks(lost) == context_.block_count()) {
    placement = place(context_.block_count(), hints, machines, epoch, exchanges_of(context_.plan));
  } else {
    placement =
        lost.empty() ? view().placement : reassign(view().placement, lost, hints, machines, epoch);
  }

  Record next = record();
  next.generation = next.generation + 1;
  next.commit = next.start_over ? nullptr : with_holders(next.commit, copies);
  next.start_over = false;
  if (change.rollback) {
    next_view.rolled_back = epoch;
    for (Placement::Range& run : placement.ranges) run.since = epoch;
  }
  next.replayed = !change.rollback && (next.replayed || !lost.empty());
  if (view().started() && !lost.empty()) {
    next.counters.recoveries += change.is_move ? 0 : 1;
    next.counters.blocks_moved += count_moved(view().placement, placement);
  }
  note_quarantines(change.health);
  next.health = std::move(change.health);

  const Event event = !view().started() ? Event::start
                      : change.is_move  ? Event::move_by_replay
                      : change.rollback ? Event::rollback
                      : lost.empty()    ? Event::epoch
                                        : Event::replay;
  context_.host.note(event, change.why);
  next.view = std::make_shared<View>(std::move(next_view));
  return next;
}

}  // namespace bw
