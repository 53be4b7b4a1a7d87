#include "protocol/coordinator/replica_planner.hpp"

namespace bw {
namespace {

// How much of a result one machine fetches at a time: enough to hide the round trips, but not so
// much that it floods its link.
constexpr std::size_t min_shards_at_once = 2;
constexpr std::size_t max_shards_at_once = 32;
constexpr std::uint64_t max_bytes_at_once = 24 << 20;

// The shards of a machine that has died are repaired on this many others, chosen by their hashes.
constexpr std::size_t machines_for_repairs = 3;

// The targets form a ring, and replicas go to machines that are evenly spaced around it from their
// source. So machines fall into small groups that back each other up, and neighbors in a rack are
// in different groups. If the machine in that place does not suit, the next one that does is taken.
std::optional<MachineId> find_target(const ReplicaMap& replicas, MachineId source,
                                     ReplicaPlanner::Nth nth,
                                     const std::function<bool(MachineId)>& suits) {
  const auto others_in = [&](const std::vector<MachineId>& machines) {
    return machines.size() - (std::ranges::binary_search(machines, source) ? 1 : 0);
  };
  const std::vector<MachineId>& ring =
      others_in(replicas.preferred()) > 0 ? replicas.preferred() : replicas.targets();
  const std::size_t others = others_in(ring);
  if (others == 0) return std::nullopt;
  const std::size_t after = std::ranges::upper_bound(ring, source) - ring.begin();
  const std::size_t steps =
      std::clamp<std::size_t>((others + 1) * (nth.index + 1) / (nth.count + 1), 1, others);
  for (std::size_t more = 0; more < ring.size(); ++more) {
    const MachineId machine = ring[(after + steps - 1 + more) % ring.size()];
    if (machine != source && suits(machine)) return machine;
  }
  return std::nullopt;
}

}  // namespace

bool ReplicaPlanner::ensure_replicated(const ReplicaMap& replicas, Shard& shard, std::size_t needed,
                                       MachineId maker, Nth nth) {
  shard.holders = replicas.lasting_holders(shard.manifest);
  if (shard.holders.size() >= needed) return true;
  if (needed > 1 && replicas.peer(maker) != nullptr)
    request_replica(replicas, shard.manifest, maker, nth);
  return false;
}

std::optional<Record> ReplicaPlanner::repair_commit(const ClusterSnapshot& cluster) {
  const std::shared_ptr<const Commit>& commit = cluster.record.commit;
  if (!commit) return std::nullopt;
  // A machine that is still verifying its disk may yet find a replica that seems to be missing.
  const bool is_any_checking = std::ranges::any_of(cluster.view.members, [&](const Member& member) {
    const PeerState& peer = cluster.detector.of(member);
    return member.alive && cluster.detector.present(peer) && peer.heartbeat->checking;
  });
  if (!is_any_checking && cluster.absences.settled) {
    for (const Shard& shard : commit->shards) repair(cluster.replicas, shard);
  }

  if (cluster.now - holders_updated_at_ < Timeouts::holder_update_interval) return std::nullopt;
  std::shared_ptr<const Commit> updated = cluster.replicas.with_holders(commit);
  if (updated == commit) return std::nullopt;
  holders_updated_at_ = cluster.now;
  host_.note(Event::repair, "more machines hold replicas of the last commit");
  Record next = cluster.record;
  next.commit = std::move(updated);
  return next;
}

void ReplicaPlanner::repair(const ReplicaMap& replicas, const Shard& shard) {
  const std::vector<MachineId>& holders = replicas.holders(shard.manifest);
  const Nth nth{shard.manifest.low % machines_for_repairs, machines_for_repairs};
  if (holders.size() == 1) request_replica(replicas, shard.manifest, holders.front(), nth);
  if (holders.empty()) repair_from_partial(replicas, shard);
}

// No replica is complete, but each listed holder may have the blobs that the others lack.
void ReplicaPlanner::repair_from_partial(const ReplicaMap& replicas, const Shard& shard) {
  for (const MachineId holder : shard.holders) {
    ReplicateRequest request{shard.manifest, {}};
    for (const MachineId other : shard.holders) {
      const PeerState* peer = replicas.peer(other);
      if (other != holder && peer != nullptr) request.sources.push_back(peer->node.address);
    }
    if (replicas.peer(holder) != nullptr && !request.sources.empty())
      requests_[holder].push_back(request);
  }
}

void ReplicaPlanner::request_replica(const ReplicaMap& replicas, Hash manifest, MachineId source,
                                     Nth nth) {
  std::optional<MachineId> target = find_target(replicas, source, nth, [&](MachineId one) {
    return !links_.partitioned_from(source).contains(one);
  });
  if (!target) target = find_target(replicas, source, nth, [](MachineId) { return true; });
  if (target) requests_[*target].push_back({manifest, {replicas.peer(source)->node.address}});
}

// A machine that has already fetched some shards is chosen again, even if a death has moved the
// root or replaced the coordinator. Next come those that have never been partitioned from a maker.
void ReplicaPlanner::gather_result(const ReplicaMap& replicas, std::span<const ResultShard> shards,
                                   MachineId root, std::size_t others) {
  std::set<MachineId> begun;
  std::set<MachineId> partitioned;
  for (const ResultShard& shard : shards) {
    for (const MachineId holder : replicas.holders(shard.manifest)) {
      if (holder != shard.maker) begun.insert(holder);
    }
    if (replicas.peer(shard.maker) != nullptr) {
      const std::set<MachineId>& from_maker = links_.partitioned_from(shard.maker);
      partitioned.insert(from_maker.begin(), from_maker.end());
    }
  }
  std::set<MachineId> chosen{root};
  const auto is_free = [&](MachineId one) { return !chosen.contains(one); };
  const auto is_fit = [&](MachineId one) { return is_free(one) && !partitioned.contains(one); };
  const auto has_begun = [&](MachineId one) { return is_fit(one) && begun.contains(one); };
  for (std::size_t index = 0; index < others; ++index) {
    std::optional<MachineId> next = find_target(replicas, root, {index, others}, has_begun);
    if (!next) next = find_target(replicas, root, {index, others}, is_fit);
    if (!next) next = find_target(replicas, root, {index, others}, is_free);
    if (next) chosen.insert(*next);
  }
  for (const MachineId machine : chosen) fetch_result_to(replicas, shards, machine);
}

void ReplicaPlanner::fetch_result_to(const ReplicaMap& replicas,
                                     std::span<const ResultShard> shards, MachineId machine) {
  std::size_t count = 0;
  std::uint64_t bytes = 0;
  for (const ResultShard& shard : shards) {
    const std::vector<MachineId>& holders = replicas.holders(shard.manifest);
    if (shard.maker == machine || std::ranges::binary_search(holders, machine)) continue;
    ReplicateRequest request{shard.manifest, {}, shard.chunk_bytes > 0};
    if (const PeerState* maker = replicas.peer(shard.maker))
      request.sources.push_back(maker->node.address);
    for (const MachineId other : holders) {
      if (other != shard.maker) request.sources.push_back(replicas.peer(other)->node.address);
    }
    if (request.sources.empty()) continue;
    requests_[machine].push_back(std::move(request));
    bytes += shard.chunk_bytes;
    if (++count == max_shards_at_once) return;
    if (count >= min_shards_at_once && bytes >= max_bytes_at_once) return;
  }
}

}  // namespace bw
