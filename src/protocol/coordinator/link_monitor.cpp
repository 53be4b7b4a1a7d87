#include "protocol/coordinator/link_monitor.hpp"

#include "base/require.hpp"

namespace bw {
namespace {

constexpr double max_share_to_replay = 0.25;  // of the members

}  // namespace

LinkMonitor::Findings LinkMonitor::review(std::span<const Sample> members, Time now) {
  BW_REQUIRE(std::ranges::is_sorted(members, {}, &Sample::machine));
  std::vector<BrokenLink> healed;
  std::vector<BrokenLink> broken;
  for (const BrokenLink& link : confirm_reports(members, now)) {
    (was_away(*link.from, link) || was_away(*link.to, link) ? healed : broken).push_back(link);
  }
  for (const BrokenLink& link : broken) {
    partitioned_from_[link.from->machine].insert(link.to->machine);
    partitioned_from_[link.to->machine].insert(link.from->machine);
    broken_at_[std::minmax(link.from->machine, link.to->machine)] = now;
  }

  Findings findings{.partitioned = choose_ends(std::move(broken), /*only_those_away=*/false),
                    .returned = choose_ends(std::move(healed), /*only_those_away=*/true)};
  if (static_cast<double>(findings.returned.size()) >
      max_share_to_replay * static_cast<double>(members.size())) {
    findings.returned.clear();
    findings.must_roll_back = true;
  }
  return findings;
}

bool LinkMonitor::was_away(const Sample& machine, const BrokenLink& link) const {
  return machine.returned_at && link.reported_at < *machine.returned_at + max_report_delay_;
}

// Whether it is restoring a shard, and has been partitioned from every holder.
bool LinkMonitor::is_stranded(const Sample& machine) const {
  return std::ranges::any_of(machine.sources, [&](const std::vector<MachineId>& holders) {
    return !holders.empty() && std::ranges::includes(partitioned_from(machine.machine), holders);
  });
}

// Chooses one end of every link. A stranded machine is chosen first, since evicting a holder would
// bring it no replica. Next comes the one that has been partitioned from the most others, because
// one with a bad network meets new peers in each epoch, and must not get each of them evicted in
// turn. In a tie, a machine with blocks is chosen before one that only holds replicas, and the
// coordinator's machine is chosen last.
std::vector<MachineId> LinkMonitor::choose_ends(std::vector<BrokenLink> links,
                                                bool only_those_away) const {
  std::vector<MachineId> chosen;
  while (!links.empty()) {
    std::map<const Sample*, int> count;
    for (const BrokenLink& link : links) {
      for (const Sample* end : {link.from, link.to}) {
        if (!only_those_away || was_away(*end, link)) ++count[end];
      }
    }
    const Sample* worst =
        std::ranges::max_element(count, {}, [&](const auto& entry) {
          const Sample& one = *entry.first;
          return std::tuple(is_stranded(one), partitioned_from(one.machine).size(), entry.second,
                            one.has_blocks, !one.is_coordinator);
        })->first;
    chosen.push_back(worst->machine);
    std::erase_if(links, [&](auto& link) { return link.from == worst || link.to == worst; });
  }
  return chosen;
}

std::vector<LinkMonitor::BrokenLink> LinkMonitor::confirm_reports(std::span<const Sample> members,
                                                                  Time now) {
  const auto earlier = std::exchange(reported_since_, {});
  std::vector<BrokenLink> links;
  for (const Sample& from : members) {
    if (from.unreachable == nullptr) continue;
    for (const IncarnationId other : *from.unreachable) {
      const auto to = std::ranges::find(members, other, &Sample::incarnation);
      if (to == members.end() || other == from.incarnation) continue;
      const std::pair key(from.incarnation, other);
      const Time since = reported_since_[key] = earlier.contains(key) ? earlier.at(key) : now;
      if (to->unreachable != nullptr &&
          std::min(from.heard_at, to->heard_at) > since + confirm_delay_) {
        links.push_back({&from, &*to, since});
      }
    }
  }
  return links;
}

const std::set<MachineId>& LinkMonitor::partitioned_from(MachineId machine) const {
  static const std::set<MachineId> none;
  const auto found = partitioned_from_.find(machine);
  return found == partitioned_from_.end() ? none : found->second;
}

std::optional<Time> LinkMonitor::broken_at(MachineId one, MachineId other) const {
  const auto found = broken_at_.find(std::minmax(one, other));
  return found == broken_at_.end() ? std::nullopt : std::optional(found->second);
}

}  // namespace bw
