#include <fmt/format.h>

#include "protocol/segments/dealing.hpp"

namespace bw {

std::optional<MachineId> donor_of(const ClusterSnapshot& cluster, const Hands& hands,
                                  const SegmentTable::Segment& segment) {
  for (const SegmentTable::Attempt& one : segment.attempts) {
    if (one.report.can_donate && cluster.is_leaving(one.machine) && hands.is_alive(one))
      return one.machine;
  }
  return std::nullopt;
}

void deal_donations(const ClusterSnapshot& cluster, const SegmentTable& table, Hands& hands,
                    Host& host) {
  if (!cluster.is_any_leaving) return;
  // An attempt that is computing, such as a duplicate, takes no donation.
  const auto will_keep_it = [&](const SegmentTable::Attempt& one) {
    return !cluster.is_leaving(one.machine) && one.report.stage != AttemptReport::Stage::begun;
  };
  for (const auto& [first, segment] : table.open()) {
    const std::optional<MachineId> donor = donor_of(cluster, hands, segment);
    if (!donor || std::ranges::any_of(segment.attempts, will_keep_it)) continue;
    Hand* best = nullptr;
    for (Hand& hand : hands.all()) {
      if (hand.has_room() && !hand.is_in_team && !cluster.is_leaving(hand.machine) &&
          std::ranges::count(segment.attempts, hand.machine, &SegmentTable::Attempt::machine) ==
              0 &&
          (best == nullptr || hand.open < best->open))
        best = &hand;
    }
    if (best == nullptr) continue;
    hands.deal(first, segment.end, best);
    host.note(Event::donation, fmt::format("{} passes the segment from window {} to {}",
                                           cluster.view.member(*donor).node.name, first,
                                           cluster.view.member(best->machine).node.name));
  }
}

}  // namespace bw
