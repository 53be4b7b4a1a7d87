#include "protocol/coordinator/link_monitor.hpp"

#include "core/require.hpp"

namespace bw {
namespace {

constexpr int max_doublings = 7;
constexpr int failures_that_make_a_habit = 3;

}  // namespace

std::vector<MachineId> LinkMonitor::machines_to_evict(std::span<const Sample> members, Time now) {
  BW_REQUIRE(std::ranges::is_sorted(members, {}, &Sample::machine));
  std::vector<BrokenLink> links = confirm_reports(members, now);
  for (const auto& [from, to] : links) {
    histories_[from->machine].partitioned_from.insert(to->machine);
    histories_[to->machine].partitioned_from.insert(from->machine);
  }

  // Whoever has been cut off from the most machines goes first: one with a bad link meets new peers
  // in each epoch, and must not have each of them evicted in turn. Of two, one with blocks goes
  // before one that only has replicas to give, and the coordinator's machine last.
  std::vector<MachineId> evicted;
  while (!links.empty()) {
    std::map<const Sample*, int> count;
    for (const auto& [from, to] : links) ++count[from], ++count[to];
    const Sample* worst = std::ranges::max_element(count, {}, [&](const auto& entry) {
                            const Sample& one = *entry.first;
                            return std::tuple(partitioned_from(one.machine).size(), entry.second,
                                              one.has_blocks, !one.is_coordinator);
                          })->first;
    evicted.push_back(worst->machine);
    std::erase_if(links, [&](auto& link) { return link.first == worst || link.second == worst; });
  }
  return evicted;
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
        links.emplace_back(&from, &*to);
      }
    }
  }
  return links;
}

void LinkMonitor::avoid(MachineId machine, Time now) {
  if (is_avoided(machine, now)) return;
  History& history = histories_[machine];
  history.avoided_until =
      now + Timeouts::first_avoidance * (1 << std::min(history.failures++, max_doublings));
}

bool LinkMonitor::keeps_failing(MachineId machine, Time now) const {
  return is_avoided(machine, now) && of(machine).failures >= failures_that_make_a_habit;
}

const LinkMonitor::History& LinkMonitor::of(MachineId machine) const {
  static const History clean;
  const auto found = histories_.find(machine);
  return found == histories_.end() ? clean : found->second;
}

}  // namespace bw
