#include "protocol/coordinator/epoch_change.hpp"

#include <fmt/format.h>

namespace bw {

EpochChange::EpochChange(const Record& record)
    : view{record.view->epoch,
           record.view->rolled_back,
           record.view->coordinator,
           record.view->members,
           {}},
      health(record.health),
      evicted(view.members.size()) {}

void EpochChange::evict(MachineId machine, std::string_view reason) {
  Member& member = view.members[machine.value];
  if (!std::exchange(member.alive, false)) return;
  evicted[machine.value] = true;
  explain(fmt::format("{} {}", member.node.name, reason));
}

void EpochChange::explain(std::string_view reason) {
  constexpr std::size_t max_length = 200;
  if (why.size() < max_length) why += fmt::format("{}{}", why.empty() ? "" : "; ", reason);
}

void EpochChange::roll_back(std::string_view reason) {
  kind = Kind::rollback;
  explain(reason);
}

BlockRanges EpochChange::lost_blocks(const Placement& placement) const {
  std::vector<BlockRange> blocks;
  for (const Placement::Range& range : placement.ranges) {
    if (evicted[range.worker.machine.value]) blocks.push_back(range.blocks);
  }
  return normalized(std::move(blocks));
}

std::vector<Capacity> capacities(const ClusterSnapshot& cluster, const View& view,
                                 const Health& health) {
  std::vector<Capacity> best;
  std::optional<std::pair<bool, decltype(Standing::demerits)>> least;
  for (MachineId machine; machine.value < view.members.size(); machine = machine + 1) {
    const Member& member = view.member(machine);
    if (!member.alive) continue;
    const std::pair demerits(cluster.detector.of(member).heartbeat->store_failing,
                             cluster.standings.of(member.node.name, health, cluster.now).demerits);
    if (least && demerits > *least) continue;
    if (std::exchange(least, demerits) != demerits) best.clear();
    best.push_back({machine, static_cast<std::uint16_t>(member.worker_group.ports.size())});
  }
  return best;
}

}  // namespace bw
