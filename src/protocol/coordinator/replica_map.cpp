#include "protocol/coordinator/replica_map.hpp"

#include <numeric>

namespace bw {
namespace {

std::vector<std::size_t> places_by_name(const View& view) {
  std::vector<std::size_t> order(view.members.size());
  std::iota(order.begin(), order.end(), 0);
  const auto name = [&](std::size_t i) -> const std::string& { return view.members[i].node.name; };
  if (std::ranges::is_sorted(order, FailureDetector::ByName(), name)) return order;
  std::ranges::sort(order, FailureDetector::ByName(), name);
  std::vector<std::size_t> places(order.size());
  for (std::size_t place = 0; place < order.size(); ++place) places[order[place]] = place;
  return places;
}

using Holders = std::map<Hash, std::vector<MachineId>>;

const std::vector<MachineId>& find_in(const Holders& holders, Hash manifest) {
  static const std::vector<MachineId> nobody;
  const auto found = holders.find(manifest);
  return found == holders.end() ? nobody : found->second;
}

// A late heartbeat may name a replica that its machine has since deleted. To list that holder does
// no harm, but only those that pass `is_current` let a lone survivor's input count as replicated.
std::shared_ptr<const Commit> add_holders_to(const std::shared_ptr<const Commit>& commit,
                                             const Holders& holders, const auto& is_current) {
  if (!commit) return commit;
  const auto has_grown = [&](const Shard& shard) {
    return !std::ranges::includes(shard.holders, find_in(holders, shard.manifest));
  };
  const auto has_two = [&](const Shard* part) {
    return std::ranges::count_if(find_in(holders, part->manifest), is_current) > 1;
  };
  const bool has_got_second_copy = !commit->replicated && commit->round == Round() &&
                                   std::ranges::all_of(commit->parts(), has_two);
  if (!has_got_second_copy && std::ranges::none_of(commit->shards, has_grown) &&
      !has_grown(commit->output) &&
      std::ranges::none_of(commit->stripes, has_grown, &Stripes::value_type::second))
    return commit;

  // Holders that are away stay listed, since they may come back with their replicas.
  const auto add_holders = [&](Shard& shard) {
    const std::vector<MachineId> listed = std::exchange(shard.holders, {});
    std::ranges::set_union(listed, find_in(holders, shard.manifest),
                           std::back_inserter(shard.holders));
  };
  auto updated = std::make_shared<Commit>(*commit);
  std::ranges::for_each(updated->shards, add_holders);
  add_holders(updated->output);
  std::ranges::for_each(updated->stripes, add_holders, &Stripes::value_type::second);
  updated->replicated = updated->replicated || has_got_second_copy;
  return updated;
}

}  // namespace

ReplicaMap::ReplicaMap(const FailureDetector& detector, const Standings& standings,
                       const View& view, const Record& record, Time now)
    : sources_(record),
      present_(view.members.size()),
      up_to_date_(view.members.size()),
      places_(places_by_name(view)) {
  std::size_t welcome_and_staying = 0;
  for (MachineId machine; machine.value < view.members.size(); machine = machine + 1) {
    const PeerState& peer = detector.of(view.member(machine));
    if (!detector.present(peer)) continue;
    const Heartbeat& heartbeat = *peer.heartbeat;
    present_[machine.value] = &peer;
    for (const Hash manifest : heartbeat.holds) holders_[manifest].push_back(machine);
    for (const Hash part : heartbeat.store.set_aside) set_aside_holders_[part].push_back(machine);
    up_to_date_[machine.value] = heartbeat.progress.generation == record.generation;
    if (!view.member(machine).alive || !heartbeat.takes_replicas) continue;
    const Standing::Replicas replicas = standings.of(peer.node.name, record.health, now).replicas;
    (replicas == Standing::Replicas::none ? flapping_ : targets_).push_back(machine);
    if (replicas == Standing::Replicas::welcome) preferred_.push_back(machine);
    if (replicas != Standing::Replicas::none && !heartbeat.leaving) staying_.push_back(machine);
    if (replicas == Standing::Replicas::if_too_few && !heartbeat.leaving) slow_.push_back(machine);
    if (replicas == Standing::Replicas::welcome && !heartbeat.leaving) ++welcome_and_staying;
  }
  if (welcome_and_staying < 2) {
    preferred_.insert(preferred_.end(), slow_.begin(), slow_.end());
    std::ranges::sort(preferred_);
  }
  spare_leavers();
  if (record.commit) find_sources(view, record);
}

void ReplicaMap::find_sources(const View& view, const Record& record) {
  const auto is_newcomer = [&](MachineId one) {
    return view.member(one).alive &&
           (one.value >= record.view->members.size() ||
            record.view->member(one).node.instance != view.member(one).node.instance);
  };
  std::vector<const Shard*> unheld = record.commit->parts();
  std::erase_if(unheld, [&](const Shard* shard) { return holders_.contains(shard->manifest); });
  for (MachineId machine; machine.value < present_.size() && !unheld.empty();
       machine = machine + 1) {
    if (peer(machine) == nullptr) continue;
    sources_.add_machine(machine, *peer(machine)->heartbeat,
                         std::ranges::binary_search(preferred_, machine), is_newcomer(machine));
  }
  for (const Shard* shard : unheld) sources_.add_unheld(*shard);
}

void ReplicaMap::spare_leavers() {
  if (staying_.empty() || staying_.size() == targets_.size()) return;
  std::erase_if(preferred_, [&](MachineId one) { return peer(one)->heartbeat->leaving; });
  (staying_.size() == 1 ? preferred_ : targets_) = staying_;
}

std::vector<MachineId> ReplicaMap::those_staying(std::vector<MachineId> machines) const {
  std::erase_if(machines,
                [&](MachineId one) { return !std::ranges::binary_search(staying_, one); });
  return machines;
}

std::vector<MachineId> ReplicaMap::staying_holders(Hash manifest) const {
  return those_staying(holders(manifest));
}

const std::vector<MachineId>& ReplicaMap::holders(Hash manifest) const {
  return find_in(holders_, manifest);
}

std::vector<MachineId> ReplicaMap::confirmed_holders(Hash manifest) const {
  std::vector<MachineId> confirmed = holders(manifest);
  std::erase_if(confirmed, [&](MachineId holder) { return !up_to_date_[holder.value]; });
  std::erase_if(confirmed, [&](MachineId holder) {
    return peer(holder)->heartbeat->store.unconfirmed.contains(manifest);
  });
  return confirmed;
}

std::vector<MachineId> ReplicaMap::by_name(std::vector<MachineId> machines) const {
  const auto place = [&](MachineId machine) { return place_of(machine); };
  if (!std::ranges::is_sorted(machines, {}, place)) std::ranges::sort(machines, {}, place);
  return machines;
}

bool ReplicaMap::share_a_host(MachineId one, MachineId other) const {
  return peer(one)->node.address.host == peer(other)->node.address.host;
}

const PeerState* ReplicaMap::peer(MachineId machine) const { return present_.at(machine.value); }

std::shared_ptr<const Commit> ReplicaMap::with_holders(
    const std::shared_ptr<const Commit>& commit) const {
  std::uint64_t newest = 0;
  for (const PeerState* one : present_) {
    if (one != nullptr) newest = std::max(newest, one->heartbeat->version);
  }
  return add_holders_to(commit, holders_,
                        [&](MachineId one) { return peer(one)->heartbeat->version == newest; });
}

const std::vector<MachineId>& ReplicaMap::set_aside_holders(Hash manifest) const {
  return find_in(set_aside_holders_, manifest);
}

std::vector<MachineId> ReplicaMap::staying_set_aside_holders(Hash manifest) const {
  return those_staying(set_aside_holders(manifest));
}

std::shared_ptr<const Commit> ReplicaMap::with_set_aside_holders(
    const std::shared_ptr<const Commit>& commit) const {
  return add_holders_to(commit, set_aside_holders_, [](MachineId /*one*/) { return true; });
}

}  // namespace bw
