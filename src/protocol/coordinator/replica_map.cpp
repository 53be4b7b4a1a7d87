#include "protocol/coordinator/replica_map.hpp"

namespace bw {
namespace {

// What one machine fetches at a time: enough to hide the round trips, and no flood for its link.
constexpr std::size_t min_shards_at_once = 2;
constexpr std::size_t max_shards_at_once = 32;
constexpr std::uint64_t max_bytes_at_once = 24 << 20;

constexpr std::size_t machines_for_repairs = 3;

}  // namespace

ReplicaMap::ReplicaMap(const FailureDetector& roll, const View& view, Generation generation)
    : links_(roll.links()), up_to_date_(view.members.size()) {
  for (std::size_t i = 0; i < view.members.size(); ++i) {
    const PeerState& peer = roll.of(view.members[i]);
    if (!roll.present(peer)) continue;
    const Heartbeat& heartbeat = *peer.heartbeat;
    present_.emplace(i, &peer);
    for (const Hash manifest : heartbeat.holds) holders_[manifest].emplace_back(i);
    up_to_date_[i] = heartbeat.progress.generation == generation;
    if (!view.members[i].alive || !heartbeat.takes_replicas) continue;
    if (roll.is_flapping(peer)) {
      flapping_.emplace_back(i);
      continue;
    }
    targets_.emplace_back(i);
    if (!roll.is_avoided(peer)) preferred_.emplace_back(i);
  }
}

const std::vector<MachineId>& ReplicaMap::holders(Hash manifest) const {
  static const std::vector<MachineId> nobody;
  const auto found = holders_.find(manifest);
  return found == holders_.end() ? nobody : found->second;
}

std::vector<MachineId> ReplicaMap::target_ids(bool with_flapping) const {
  std::vector<MachineId> machines = targets_;
  if (with_flapping) machines.insert(machines.end(), flapping_.begin(), flapping_.end());
  return machines;
}

const PeerState* ReplicaMap::peer(MachineId machine) const {
  const auto found = present_.find(machine);
  return found == present_.end() ? nullptr : found->second;
}

bool ReplicaMap::ensure_replicated(Shard& shard, std::size_t needed, MachineId maker, Nth nth) {
  // A node that is behind may hold the same content for a cut that it is about to throw away.
  shard.holders = holders(shard.manifest);
  std::erase_if(shard.holders, [&](MachineId holder) { return !up_to_date_[holder.value]; });
  if (shard.holders.size() >= needed) return true;
  if (needed > 1 && present_.contains(maker)) request_replica(shard.manifest, maker, nth);
  return false;
}

std::vector<MachineId> ReplicaMap::holders_of_all(
    std::span<const ResultShard> result_shards) const {
  std::vector<MachineId> common = holders(result_shards.front().manifest);
  std::erase_if(common, [&](MachineId machine) {
    return !up_to_date_[machine.value] ||
           std::ranges::any_of(result_shards, [&](const ResultShard& result_shard) {
             return !std::ranges::binary_search(holders(result_shard.manifest), machine);
           });
  });
  return common;
}

// A machine that has fetched some is chosen again, even if a death has moved the root or replaced
// the coordinator. Next come those that have never been cut off from a maker.
void ReplicaMap::gather(std::span<const ResultShard> result_shards, MachineId root,
                        std::size_t others) {
  std::set<MachineId> begun;
  std::set<MachineId> partitioned;
  for (const ResultShard& result_shard : result_shards) {
    for (const MachineId holder : holders(result_shard.manifest)) {
      if (holder != result_shard.maker) begun.insert(holder);
    }
    if (present_.contains(result_shard.maker)) {
      const std::set<MachineId>& others = links_.partitioned_from(result_shard.maker);
      partitioned.insert(others.begin(), others.end());
    }
  }
  std::set<MachineId> chosen{root};
  const auto is_free = [&](MachineId one) { return !chosen.contains(one); };
  const auto is_fit = [&](MachineId one) { return is_free(one) && !partitioned.contains(one); };
  const auto has_begun = [&](MachineId one) { return is_fit(one) && begun.contains(one); };
  for (std::size_t index = 0; index < others; ++index) {
    std::optional<MachineId> next = find_target(root, {index, others}, has_begun);
    if (!next) next = find_target(root, {index, others}, is_fit);
    if (!next) next = find_target(root, {index, others}, is_free);
    if (next) chosen.insert(*next);
  }
  for (const MachineId machine : chosen) fetch_result_to(result_shards, machine);
}

void ReplicaMap::try_flapping_machines(std::span<const ResultShard> result_shards, MachineId root) {
  std::erase(flapping_, root);
  for (const MachineId machine : flapping_) fetch_result_to(result_shards, machine);
}

void ReplicaMap::fetch_result_to(std::span<const ResultShard> result_shards, MachineId machine) {
  std::size_t count = 0;
  std::uint64_t bytes = 0;
  for (const ResultShard& result_shard : result_shards) {
    const std::vector<MachineId>& have = holders(result_shard.manifest);
    if (result_shard.maker == machine || std::ranges::binary_search(have, machine)) continue;
    ReplicateRequest request{result_shard.manifest, {}, result_shard.piece_bytes > 0};
    if (present_.contains(result_shard.maker)) {
      request.sources.push_back(present_.at(result_shard.maker)->node.address);
    }
    for (const MachineId other : have) {
      if (other != result_shard.maker) request.sources.push_back(present_.at(other)->node.address);
    }
    if (request.sources.empty()) continue;
    replicate_requests_[machine].push_back(std::move(request));
    bytes += result_shard.piece_bytes;
    if (++count == max_shards_at_once) return;
    if (count >= min_shards_at_once && bytes >= max_bytes_at_once) return;
  }
}

void ReplicaMap::repair(const Shard& shard) {
  const std::vector<MachineId>& now = holders(shard.manifest);
  // The parts of a machine that is gone are repaired on several others, picked by their hashes.
  const Nth nth{shard.manifest.low % machines_for_repairs, machines_for_repairs};
  if (now.size() == 1) request_replica(shard.manifest, now.front(), nth);
  if (now.empty()) repair_from_partial(shard);
}

// No copy is whole, but each may have what the others lack.
void ReplicaMap::repair_from_partial(const Shard& shard) {
  for (const MachineId holder : shard.holders) {
    ReplicateRequest request{shard.manifest, {}};
    for (const MachineId other : shard.holders) {
      if (other != holder && present_.contains(other))
        request.sources.push_back(present_.at(other)->node.address);
    }
    if (present_.contains(holder) && !request.sources.empty())
      replicate_requests_[holder].push_back(request);
  }
}

void ReplicaMap::request_replica(Hash manifest, MachineId source, Nth nth) {
  const PeerState& from = *present_.at(source);
  std::optional<MachineId> target = find_target(
      source, nth, [&](MachineId one) { return !links_.partitioned_from(source).contains(one); });
  if (!target) target = find_target(source, nth, [](MachineId) { return true; });
  if (target) replicate_requests_[*target].push_back({manifest, {from.node.address}});
}

// Copies go to machines evenly spaced around the roster from their source. Machines thus fall into
// small groups that back each other up, and neighbors in a rack are in different groups.
std::optional<MachineId> ReplicaMap::find_target(
    MachineId source, Nth nth, const std::function<bool(MachineId)>& suits) const {
  const auto others_in = [&](const std::vector<MachineId>& machines) {
    return machines.size() - (std::ranges::binary_search(machines, source) ? 1 : 0);
  };
  const std::vector<MachineId>& ring = others_in(preferred_) > 0 ? preferred_ : targets_;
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

}  // namespace bw
