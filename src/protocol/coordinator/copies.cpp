#include "protocol/coordinator/copies.hpp"

namespace bw {
namespace {

// What one machine fetches at a time: enough to hide the round trips, and no flood for its link.
constexpr std::size_t least_shares_at_once = 2;
constexpr std::size_t most_shares_at_once = 32;
constexpr std::uint64_t most_bytes_at_once = 24 << 20;

constexpr std::size_t machines_for_repairs = 3;

}  // namespace

Copies::Copies(const Roll& roll, const View& view, Generation generation)
    : links_(roll.links()), up_to_date_(view.members.size()) {
  for (std::size_t i = 0; i < view.members.size(); ++i) {
    const Contact& contact = roll.of(view.members[i]);
    if (!roll.present(contact)) continue;
    const Report& report = *contact.report;
    present_.emplace(i, &contact);
    for (const Hash manifest : report.holds) holders_[manifest].emplace_back(i);
    up_to_date_[i] = report.progress.generation == generation;
    if (!view.members[i].alive || !report.takes_copies) continue;
    if (roll.hopeless(contact)) {
      hopeless_.emplace_back(i);
      continue;
    }
    keepers_.emplace_back(i);
    if (!roll.shunned(contact)) preferred_.emplace_back(i);
  }
}

const std::vector<MachineId>& Copies::holders(Hash manifest) const {
  static const std::vector<MachineId> nobody;
  const auto found = holders_.find(manifest);
  return found == holders_.end() ? nobody : found->second;
}

std::vector<MachineId> Copies::keeper_ids(bool with_hopeless) const {
  std::vector<MachineId> machines = keepers_;
  if (with_hopeless) machines.insert(machines.end(), hopeless_.begin(), hopeless_.end());
  return machines;
}

const Contact* Copies::contact(MachineId machine) const {
  const auto found = present_.find(machine);
  return found == present_.end() ? nullptr : found->second;
}

bool Copies::secure(Part& part, std::size_t needed, MachineId maker, Nth nth) {
  // A node that is behind may hold the same content for a cut that it is about to throw away.
  part.holders = holders(part.manifest);
  std::erase_if(part.holders, [&](MachineId holder) { return !up_to_date_[holder.value]; });
  if (part.holders.size() >= needed) return true;
  if (needed > 1 && present_.contains(maker)) send_for(part.manifest, maker, nth);
  return false;
}

std::vector<MachineId> Copies::holders_of_all(std::span<const Share> shares) const {
  std::vector<MachineId> common = holders(shares.front().manifest);
  std::erase_if(common, [&](MachineId machine) {
    return !up_to_date_[machine.value] || std::ranges::any_of(shares, [&](const Share& share) {
      return !std::ranges::binary_search(holders(share.manifest), machine);
    });
  });
  return common;
}

// A machine that has fetched some is chosen again, even if a death has moved the root or replaced
// the coordinator. Next come those that have never been cut off from a maker.
void Copies::gather(std::span<const Share> shares, MachineId root, std::size_t others) {
  std::set<MachineId> begun;
  std::set<MachineId> cut_off;
  for (const Share& share : shares) {
    for (const MachineId holder : holders(share.manifest)) {
      if (holder != share.maker) begun.insert(holder);
    }
    if (present_.contains(share.maker)) {
      const std::set<MachineId>& others = links_.partitioned_from(share.maker);
      cut_off.insert(others.begin(), others.end());
    }
  }
  std::set<MachineId> chosen{root};
  const auto is_free = [&](MachineId one) { return !chosen.contains(one); };
  const auto is_fit = [&](MachineId one) { return is_free(one) && !cut_off.contains(one); };
  const auto has_begun = [&](MachineId one) { return is_fit(one) && begun.contains(one); };
  for (std::size_t index = 0; index < others; ++index) {
    std::optional<MachineId> next = find_keeper(root, {index, others}, has_begun);
    if (!next) next = find_keeper(root, {index, others}, is_fit);
    if (!next) next = find_keeper(root, {index, others}, is_free);
    if (next) chosen.insert(*next);
  }
  for (const MachineId machine : chosen) bring(shares, machine);
}

void Copies::ask_the_hopeless(std::span<const Share> shares, MachineId root) {
  std::erase(hopeless_, root);
  for (const MachineId machine : hopeless_) bring(shares, machine);
}

void Copies::bring(std::span<const Share> shares, MachineId machine) {
  std::size_t count = 0;
  std::uint64_t bytes = 0;
  for (const Share& share : shares) {
    const std::vector<MachineId>& have = holders(share.manifest);
    if (share.maker == machine || std::ranges::binary_search(have, machine)) continue;
    Errand errand{share.manifest, {}, share.piece_bytes > 0};
    if (present_.contains(share.maker)) {
      errand.sources.push_back(present_.at(share.maker)->node.address);
    }
    for (const MachineId other : have) {
      if (other != share.maker) errand.sources.push_back(present_.at(other)->node.address);
    }
    if (errand.sources.empty()) continue;
    errands_[machine].push_back(std::move(errand));
    bytes += share.piece_bytes;
    if (++count == most_shares_at_once) return;
    if (count >= least_shares_at_once && bytes >= most_bytes_at_once) return;
  }
}

void Copies::repair(const Part& part) {
  const std::vector<MachineId>& now = holders(part.manifest);
  // The parts of a machine that is gone are repaired on several others, picked by their hashes.
  const Nth nth{part.manifest.low % machines_for_repairs, machines_for_repairs};
  if (now.size() == 1) send_for(part.manifest, now.front(), nth);
  if (now.empty()) mend(part);
}

// No copy is whole, but each may have what the others lack.
void Copies::mend(const Part& part) {
  for (const MachineId holder : part.holders) {
    Errand errand{part.manifest, {}};
    for (const MachineId other : part.holders) {
      if (other != holder && present_.contains(other))
        errand.sources.push_back(present_.at(other)->node.address);
    }
    if (present_.contains(holder) && !errand.sources.empty()) errands_[holder].push_back(errand);
  }
}

void Copies::send_for(Hash manifest, MachineId source, Nth nth) {
  const Contact& from = *present_.at(source);
  std::optional<MachineId> keeper = find_keeper(
      source, nth, [&](MachineId one) { return !links_.partitioned_from(source).contains(one); });
  if (!keeper) keeper = find_keeper(source, nth, [](MachineId) { return true; });
  if (keeper) errands_[*keeper].push_back({manifest, {from.node.address}});
}

// Copies go to machines evenly spaced around the roster from their source. Machines thus fall into
// small groups that back each other up, and neighbors in a rack are in different groups.
std::optional<MachineId> Copies::find_keeper(MachineId source, Nth nth,
                                             const std::function<bool(MachineId)>& suits) const {
  const auto others_in = [&](const std::vector<MachineId>& machines) {
    return machines.size() - (std::ranges::binary_search(machines, source) ? 1 : 0);
  };
  const std::vector<MachineId>& ring = others_in(preferred_) > 0 ? preferred_ : keepers_;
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
