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

}  // namespace bw
