#include "protocol/coordinator/log_driver.hpp"

#include "base/require.hpp"
#include "protocol/coordinator/capacity.hpp"
#include "protocol/launches.hpp"
#include "protocol/stripes.hpp"

namespace bw {
namespace {

// A job of this many has a third replica, so that the death of one near the end does not leave the
// job waiting while another fetches the whole output.
constexpr std::size_t min_machines_for_a_spare = 16;
// A job that slides is to go on through deaths that come faster than its output can be fetched.
constexpr std::size_t min_sliding_machines_for_a_spare = 8;
// Each stripe has pieces from all over the job, so the loss of any one costs all the work that has
// no lasting copy. With this many machines there are too many stripes to trust each to two.
constexpr std::size_t min_machines_for_a_spare_of_stripes = 64;

std::set<MachineId> partitioned_from_peers(const LogDriver::Choice& choice) {
  std::set<MachineId> partitioned;
  for (const MachineId peer : choice.peers) {
    const std::set<MachineId>& others = choice.links.partitioned_from(peer);
    partitioned.insert(others.begin(), others.end());
  }
  return partitioned;
}

// Adds the machines with the least drawbacks, which may depend on those that are already chosen.
void choose_best(const LogDriver::Choice& choice, std::size_t wanted, const auto& drawbacks,
                 std::vector<MachineId>& chosen) {
  std::vector<MachineId> candidates = choice.replicas.targets();
  if (choice.last_try)
    std::ranges::copy(choice.replicas.flapping(), std::back_inserter(candidates));
  for (const MachineId machine : chosen) std::erase(candidates, machine);
  while (chosen.size() < wanted && !candidates.empty()) {
    const auto best = std::ranges::min_element(candidates, {}, drawbacks);
    chosen.push_back(*best);
    candidates.erase(best);
  }
}

// Notices to all machines do not come at one moment. The role passes from each to the next, and
// must in the end return to those that have the log.
bool is_late_to_begin(const LogDriver::Choice& choice, LogId log, MachineId machine) {
  const auto& commit = choice.cluster.record.commit;
  return choice.replicas.peer(machine)->heartbeat->leaving && commit &&
         commit->log(log).manifest != Hash() &&
         std::ranges::count(commit->log(log).holders, machine) == 0;
}

// The successor of a replica that seems dead begins at once, while there is a holder to fetch from.
bool needs_successor(const LogDriver::Choice& choice, LogId log,
                     const std::vector<MachineId>& chosen) {
  const auto& commit = choice.cluster.record.commit;
  return commit && commit->log(log).manifest != Hash() &&
         std::ranges::any_of(chosen, [&](MachineId one) {
           return choice.cluster.seems_dead(*choice.replicas.peer(one));
         });
}

}  // namespace

std::vector<MachineId> LogDriver::choose_replicas(const Choice& choice) const {
  return log_ == main_log ? choose_for_main_log(choice) : choose_for_stripe(choice);
}

// A machine remains a replica for as long as it is in good standing, since another would begin with
// nothing. The replicas are on different hosts. New ones have names that are far apart, and avoid
// the coordinator's machine so that its link stays free. A machine without blocks is preferred,
// since the role would slow those, but not one that has none because it is in quarantine. The first
// is to give the result, which a machine of another launch may not.
std::vector<MachineId> LogDriver::choose_for_main_log(const Choice& choice) const {
  const ClusterSnapshot& cluster = choice.cluster;
  const View& view = choice.view;
  const ReplicaMap& replicas = choice.replicas;
  const std::size_t enough_for_a_spare =
      cluster.plan.slide ? min_sliding_machines_for_a_spare : min_machines_for_a_spare;
  const std::size_t wanted = view.count_alive() >= enough_for_a_spare ? 3 : 2;
  const std::set<MachineId> partitioned = partitioned_from_peers(choice);
  const Hash head = cluster.record.commit ? cluster.record.commit->output.manifest : Hash();
  const std::size_t stride = std::max<std::size_t>(1, view.members.size() / wanted);
  const std::optional<MachineId> standby = find_standby(view, cluster.record.health);
  std::vector<bool> has_blocks(view.members.size());
  for (const Placement::Range& range : cluster.view.placement.ranges)
    has_blocks[range.worker.machine.value] = true;
  const std::optional<LaunchId> launch = launch_for(cluster.record, view);
  std::vector<MachineId> chosen;
  const auto drawbacks = [&](MachineId machine) {
    const std::size_t place = replicas.place_of(machine);
    const auto shares_host = [&](MachineId one) { return replicas.share_a_host(one, machine); };
    const auto is_near = [&](MachineId one) {
      return std::max(place, replicas.place_of(one)) - std::min(place, replicas.place_of(one)) <
             stride / 2;
    };
    const PeerState& peer = *replicas.peer(machine);
    const Heartbeat& heartbeat = *peer.heartbeat;
    const std::size_t rank = rank_of(machine);
    const bool only_holds = !may_work_for(launch, view.member(machine).worker_group.ticket);
    return std::tuple(
        heartbeat.store_failing, only_holds && chosen.empty(),
        !std::ranges::binary_search(replicas.preferred(), machine), partitioned.contains(machine),
        std::ranges::any_of(chosen, shares_host), only_holds,
        is_late_to_begin(choice, log_, machine), rank,
        heartbeat.output.of(log_).rank.value_or(UINT32_MAX), !heartbeat.holds.contains(head),
        cluster.record.health.of(peer.node.name).quarantined, std::ranges::any_of(chosen, is_near),
        peer.node.instance == view.coordinator.instance, bool{has_blocks[machine.value]},
        machine == standby, (place + stride - 1) % stride, place);
  };
  choose_best(choice, wanted, drawbacks, chosen);
  if (needs_successor(choice, log_, chosen)) choose_best(choice, wanted + 1, drawbacks, chosen);
  return chosen;
}

// The replicas of a stripe stay for the same reason, and are on different hosts too. The stripes
// are spread evenly over the members, and so are the replicas of each,
// so that they share no rack. Machines that have no other role are preferred.
std::vector<MachineId> LogDriver::choose_for_stripe(const Choice& choice) const {
  const ReplicaMap& replicas = choice.replicas;
  const Record& record = choice.cluster.record;
  const std::set<MachineId> partitioned = partitioned_from_peers(choice);
  std::vector<MachineId> chosen;
  const auto flaws = [&](MachineId machine) {
    const auto shares_host = [&](MachineId one) { return replicas.share_a_host(one, machine); };
    return std::array{replicas.peer(machine)->heartbeat->store_failing,
                      !std::ranges::binary_search(replicas.preferred(), machine),
                      partitioned.contains(machine), std::ranges::any_of(chosen, shares_host),
                      is_late_to_begin(choice, log_, machine)};
  };
  const std::size_t wanted =
      choice.cluster.settings.machines >= min_machines_for_a_spare_of_stripes ? 3 : 2;
  // This spares a large job from weighing all machines for each stripe in each decision.
  for (const MachineId machine : replicas_) {
    if (chosen.size() < wanted && replicas.peer(machine) != nullptr &&
        std::ranges::count(flaws(machine), true) == 0)
      chosen.push_back(machine);
  }
  if (chosen.size() == wanted && !needs_successor(choice, log_, chosen)) return chosen;
  chosen.clear();

  const Hash head = record.commit ? record.commit->log(log_).manifest : Hash();
  const std::size_t count = choice.view.members.size();
  const Striping striping(choice.cluster.plan, choice.cluster.settings, choice.view);
  const std::size_t first = 2 + count * (log_.value - 1) / std::max(striping.last(), log_).value;
  const auto drawbacks = [&](MachineId machine) {
    const PeerState& peer = *replicas.peer(machine);
    const std::size_t ideal = first + chosen.size() * (count / wanted);
    return std::tuple(
        flaws(machine), rank_of(machine), peer.heartbeat->output.of(log_).rank.value_or(UINT32_MAX),
        !peer.heartbeat->holds.contains(head), record.health.of(peer.node.name).quarantined,
        choice.busy->count(machine), peer.node.instance == choice.view.coordinator.instance,
        (machine.value + count - ideal % count) % count);
  };
  choose_best(choice, wanted, drawbacks, chosen);
  if (needs_successor(choice, log_, chosen)) choose_best(choice, wanted + 1, drawbacks, chosen);
  return chosen;
}

void LogDriver::set_replicas(std::vector<MachineId> replicas) {
  replicas_ = std::move(replicas);
  inherited_ranks_.clear();
}

void LogDriver::set_makers(Round through, std::vector<OutputAssignment::Maker> makers) {
  assignment_ = {.through = through, .makers = std::move(makers)};
}

void LogDriver::find_committed(const ClusterSnapshot& cluster) {
  holders_.clear();
  damaged_holders_.clear();
  retrievers_.clear();
  if (!cluster.record.commit) return;
  const Shard& committed = cluster.record.commit->log(log_);
  if (committed.manifest == Hash()) return;
  const std::vector<MachineId>& whole = cluster.replicas.holders(committed.manifest);
  committed_head_ = committed.manifest;
  if (whole.empty())
    damaged_holders_ = retrievers_ = cluster.replicas.sources().retrievers(committed, replicas_);
  for (const MachineId machine : whole.empty() ? committed.holders : whole) {
    const PeerState* peer = cluster.replicas.peer(machine);
    if (peer == nullptr) continue;
    holders_.emplace(machine, peer->node.address);
    if (whole.empty()) damaged_holders_.push_back(machine);
  }
  // A new replica that asked such a holder would lose a transfer's timeout, in each generation.
  const auto is_poor = [&](const auto& holder) {
    const PeerState& peer = *cluster.replicas.peer(holder.first);
    return cluster.seems_dead(peer) || cluster.standings.has_slow_io(peer.node.name, cluster.now);
  };
  if (!whole.empty() && !std::ranges::all_of(holders_, is_poor)) std::erase_if(holders_, is_poor);
}

// The replica that has come furthest is named first, so one that is slow or dead delays nothing.
std::optional<OutputAssignment::Maker> LogDriver::as_maker(const ClusterSnapshot& cluster,
                                                           Round& through) const {
  const Record& record = cluster.record;
  StoredLog furthest{record.generation, record.commit ? record.commit->round : Round()};
  std::map<MachineId, Address> nodes = holders_;
  std::optional<MachineId> first;
  for (const MachineId machine : replicas_) {
    const PeerState* peer = cluster.replicas.peer(machine);
    if (peer == nullptr) continue;
    nodes.emplace(machine, peer->node.address);
    const std::optional<StoredLog>& stored = peer->heartbeat->output.of(log_).stored;
    if (!stored || stored->generation != record.generation || stored->through <= furthest.through)
      continue;
    furthest = *stored;
    first = machine;
  }
  if (!assignment_.makers.empty()) through = std::min(through, furthest.through);
  if (nodes.empty()) return std::nullopt;
  OutputAssignment::Maker maker{
      nodes.extract(first.value_or(nodes.begin()->first)).mapped(), furthest.pieces, {}, log_};
  for (const auto& [machine, address] : nodes) maker.also_on.push_back(address);
  return maker;
}

std::size_t LogDriver::rank_of(MachineId machine) const {
  return std::ranges::find(replicas_, machine) - replicas_.begin();
}

std::optional<OutputAssignment> LogDriver::assignment_of(MachineId machine) const {
  const bool is_inherited = inherited_ranks_.contains(machine);
  const std::size_t rank = is_inherited ? inherited_ranks_.at(machine) : rank_of(machine);
  const bool is_replica = is_inherited ? rank != UINT32_MAX : rank < replicas_.size();
  if (!is_replica && std::ranges::count(damaged_holders_, machine) == 0) return std::nullopt;
  OutputAssignment assignment = is_replica ? assignment_ : OutputAssignment();
  assignment.rank = is_replica ? rank : UINT32_MAX;
  if (std::ranges::count(retrievers_, machine) > 0)
    assignment.committed_on.push_back(lasting_source(committed_head_));
  for (const auto& [holder, address] : holders_) {
    if (holder != machine) assignment.committed_on.push_back(address);
  }
  return assignment;
}

Shard LogDriver::synced_through(Round round, std::span<const MemberHeartbeat> heartbeats) const {
  Shard log;
  for (const auto& [machine, heartbeat] : heartbeats) {
    const std::optional<SyncedLog>& synced = heartbeat.output.of(log_).synced;
    if (!synced || synced->through != round) continue;
    BW_REQUIRE(log.holders.empty() || log.manifest == synced->head);
    log.manifest = synced->head;
    log.holders.push_back(machine);
  }
  std::ranges::stable_sort(log.holders, {}, [&](MachineId machine) { return rank_of(machine); });
  // A spare may share the first holder's host, and then does not stand in for one that does not.
  std::map<MachineId, std::string_view> hosts;
  for (const auto& [machine, heartbeat] : heartbeats) {
    if (rank_of(machine) < replicas_.size()) hosts[machine] = heartbeat.node.address.host;
  }
  if (log.holders.empty() || !hosts.contains(log.holders.front())) return log;
  const MachineId first = log.holders.front();
  const auto is_beside = [&](MachineId one) {
    return hosts.contains(one) && hosts[one] == hosts[first];
  };
  if (!std::ranges::all_of(replicas_,
                           [&](MachineId one) { return is_beside(one) || !hosts.contains(one); }))
    std::erase_if(log.holders, [&](MachineId one) { return one != first && is_beside(one); });
  return log;
}

}  // namespace bw
