#include "protocol/coordinator/departures.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "protocol/coordinator/handover.hpp"

namespace bw {
namespace {

// For each machine, the fewest holders that stay of any part of the commit that it holds. If it
// is only listed as a holder, what is left of its replica may still be needed, unless the job is
// paused in spite of that.
std::vector<std::size_t> copies_without(const ClusterSnapshot& cluster, bool is_paused) {
  std::vector<std::size_t> fewest(cluster.view.members.size(), SIZE_MAX);
  if (!cluster.record.commit) return fewest;
  const auto count = [&](const Shard& shard) {
    const std::size_t copies = cluster.replicas.staying_holders(shard.manifest).size();
    const auto lower = [&](MachineId one) {
      fewest[one.value] = std::min(fewest[one.value], copies);
    };
    std::ranges::for_each(cluster.replicas.holders(shard.manifest), lower);
    if (!is_paused) std::ranges::for_each(shard.holders, lower);
  };
  std::ranges::for_each(cluster.record.commit->shards, count);
  for (const Shard* log : cluster.record.commit->logs()) count(*log);
  return fewest;
}

// Otherwise its heartbeat may not yet list all that it holds of the commit.
bool knows_its_replicas(const ClusterSnapshot& cluster, const Heartbeat& heartbeat) {
  return heartbeat.version >= cluster.versions.commit && !heartbeat.checking;
}

// Whether the record lists too few other holders for some part that this machine has set aside.
bool has_set_aside_to_hand_over(const ClusterSnapshot& cluster, const Heartbeat& heartbeat) {
  const SetAside& set_aside = cluster.record.set_aside;
  const auto wanted = std::min<std::ptrdiff_t>(std::ssize(cluster.replicas.staying()), 2);
  const auto is_needed = [&](const Shard* part) {
    const auto is_listed = [&](MachineId one) {
      return std::ranges::count(part->holders, one) > 0;
    };
    return heartbeat.store.set_aside.contains(part->manifest) &&
           std::ranges::count_if(cluster.replicas.staying_set_aside_holders(part->manifest),
                                 is_listed) < wanted;
  };
  return !set_aside.empty() && (heartbeat.store.is_checking_set_aside ||
                                std::ranges::any_of(set_aside.parts(), is_needed));
}

}  // namespace

bool is_last_commit_made(const ClusterSnapshot& cluster) {
  return cluster.is_any_leaving && cluster.replicas.staying().empty() &&
         !cluster.is_any_present(&Heartbeat::save_soon);
}

Departures::Departures(const ClusterSnapshot& cluster, bool is_paused,
                       const std::function<bool(MachineId)>& has_work)
    : cluster_(cluster), is_paused_(is_paused) {
  if (!cluster.is_any_leaving) return;
  for (MachineId machine; machine.value < cluster.view.members.size(); machine = machine + 1) {
    const PeerState* peer = cluster.replicas.peer(machine);
    if (peer != nullptr && peer->heartbeat->leaving) leaving_.push_back(machine);
  }

  const std::vector<std::size_t> copies = copies_without(cluster, is_paused);
  // A machine that is out of time gives up its unsaved work, but never a copy of what is saved.
  const std::size_t wanted = std::min<std::size_t>(cluster.replicas.staying().size(), 2);
  for (const MachineId machine : leaving_) {
    const Heartbeat& heartbeat = *cluster.replicas.peer(machine)->heartbeat;
    const Member& member = cluster.view.member(machine);
    if (!knows_its_replicas(cluster, heartbeat) || copies[machine.value] < wanted) {
      is_copying_ = true;
    } else if (goes_on() && heartbeat.since_notice >= cluster.settings.timeouts.notices_gather() &&
               member.alive && member.node.instance == heartbeat.node.instance &&
               (is_out_of_time(machine) || !has_work(machine))) {
      if (!has_set_aside_to_hand_over(cluster, heartbeat)) ready_.push_back(machine);
    }
  }
}

bool Departures::is_out_of_time(MachineId machine) const {
  return cluster_.replicas.peer(machine)->heartbeat->since_notice >=
         cluster_.settings.timeouts.grace_for_work();
}

bool Departures::is_coordinator(MachineId machine) const {
  return cluster_.view.member(machine).node.instance == cluster_.view.coordinator.instance;
}

void Departures::release(EpochChange& change, bool is_saving) const {
  for (const MachineId machine : ready_) {
    const bool may_wait = !is_out_of_time(machine);
    if (is_coordinator(machine) || (is_saving && may_wait && ready_ != leaving_)) continue;
    change.evict(machine, "leaves");
    change.view.members[machine.value].has_left = true;
  }
}

std::optional<Record> Departures::hand_over_role() const {
  if (std::ranges::none_of(ready_, [&](MachineId one) { return is_coordinator(one); }))
    return std::nullopt;
  return hand_over(cluster_, "this machine is leaving");
}

std::optional<Record> Departures::let_stop() const {
  if (leaving_.empty() || is_copying_ || goes_on() || !cluster_.absences.settled)
    return std::nullopt;
  const Record& record = cluster_.record;
  if (cluster_.settings.has_lasting_place && record.commit && !record.is_commit_lasting() &&
      !is_paused_)
    return std::nullopt;
  const bool can_save =
      !is_paused_ && cluster_.replicas_needed(cluster_.replicas.targets().size()) > 0;
  std::set<NodeInstanceId> nodes;
  for (const MachineId machine : leaving_) {
    const Heartbeat& heartbeat = *cluster_.replicas.peer(machine)->heartbeat;
    if (can_save && heartbeat.save_soon) return std::nullopt;
    nodes.insert(heartbeat.node.instance);
  }
  if (std::ranges::includes(record.may_stop, nodes)) return std::nullopt;
  cluster_.note_if_recorded(Event::may_stop, fmt::format("{} machines", nodes.size()));
  Record next = record;
  next.may_stop = std::move(nodes);
  return next;
}

}  // namespace bw
