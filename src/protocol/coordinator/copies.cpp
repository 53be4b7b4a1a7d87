#include "protocol/coordinator/copies.hpp"

namespace bw {

Copies::Copies(const Roll& roll, const View& view, Generation generation)
    : up_to_date_(view.members.size()) {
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

bool Copies::secure(Part& part, std::size_t needed, std::size_t index, std::size_t count) {
  const MachineId origin = part.holders.at(0);
  // A node that is behind may hold the same content for a cut that it is about to throw away.
  part.holders = holders(part.manifest);
  std::erase_if(part.holders, [&](MachineId holder) { return !up_to_date_[holder.value]; });
  if (part.holders.size() >= needed) return true;
  if (needed > 1 && present_.contains(origin)) send_for(part.manifest, origin, index, count);
  return false;
}

bool Copies::ask_the_hopeless(Hash manifest, MachineId source) {
  std::erase(hopeless_, source);
  if (hopeless_.empty() || !present_.contains(source)) return false;
  for (const MachineId machine : hopeless_) {
    errands_[machine].push_back({manifest, {present_.at(source)->node.address}});
  }
  return true;
}

void Copies::repair(const Part& part) {
  const std::vector<MachineId>& now = holders(part.manifest);
  if (now.size() == 1) send_for(part.manifest, now.front(), part.manifest.low % 3, 3);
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

// Copies go to machines evenly spaced around the roster from their source. Machines thus fall into
// small groups that back each other up, and neighbors in a rack are in different groups.
void Copies::send_for(Hash manifest, MachineId source, std::size_t index, std::size_t count) {
  const auto others_in = [&](const std::vector<MachineId>& machines) {
    return machines.size() - (std::ranges::binary_search(machines, source) ? 1 : 0);
  };
  const std::vector<MachineId>& ring = others_in(preferred_) > 0 ? preferred_ : keepers_;
  const std::size_t others = others_in(ring);
  if (others == 0) return;
  const std::size_t after = std::ranges::upper_bound(ring, source) - ring.begin();
  const std::size_t steps =
      std::clamp<std::size_t>((others + 1) * (index + 1) / (count + 1), 1, others);
  const Contact& from = *present_.at(source);
  const auto further = [&](std::size_t more) {
    return ring[(after + steps - 1 + more) % ring.size()];
  };
  std::size_t more = 0;
  while (more < ring.size() && (further(more) == source || from.cut_from.contains(further(more))))
    ++more;
  errands_[further(more)].push_back({manifest, {from.node.address}});
}

}  // namespace bw
