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

std::vector<Capacity> capacities(const ClusterSnapshot& cluster, const LinkMonitor& links,
                                 const View& view, const Health& health) {
  std::vector<Capacity> best;
  std::optional<std::tuple<bool, std::int64_t, std::int64_t, bool>> best_standing;
  for (MachineId machine; machine.value < view.members.size(); machine = machine + 1) {
    const Member& member = view.member(machine);
    if (!member.alive) continue;
    const MachineHistory& history = health.of(member.node.name);
    const std::optional standing =
        std::tuple(!cluster.detector.of(member).heartbeat->store_failing,
                   history.quarantined ? -std::int64_t{history.quarantine_seconds} : 0,
                   history.quarantined ? -std::int64_t{history.failures} : 0,
                   !links.is_avoided(machine, cluster.now));
    if (standing > best_standing) best.clear();
    best_standing = std::max(best_standing, standing);
    if (standing == best_standing) {
      best.push_back({machine, static_cast<std::uint16_t>(member.worker_group.ports.size())});
    }
  }
  return best;
}

}  // namespace bw
