#pragma once

#include "protocol/record.hpp"

namespace bw::fuzz {

// Of a job on two machines that has made a commit and ended.
inline Record sample_record() {
  const BlockRanges blocks = {{BlockId{0}, BlockId{9}}};
  const std::vector holders = {MachineId{0}, MachineId{1}};
  View view{.epoch = Epoch{1}, .rolled_back = Epoch{1}};
  for (const MachineId machine : holders) {
    const std::uint32_t i = machine.value;
    const NodeInfo node{
        .name = std::to_string(i), .instance = NodeInstanceId{i + 1}, .address = {"host", 7}};
    view.members.push_back({node, WorkerGroup{IncarnationId{i + 1}, {8, 9}, {10, 11}}});
    view.placement.ranges.push_back({{BlockId{4 * i}, BlockId{4 * i + 4}}, {machine, 1}, Epoch{1}});
    view.coordinator = node;
  }
  const Shard shard{.manifest = {1, 2}, .blocks = blocks, .holders = holders};
  Health health;
  health.add({Incident::Kind::hung, "0", CallSite()});
  return {.version = 3,
          .generation = Generation{2},
          .view = std::make_shared<View>(view),
          .commit = std::make_shared<Commit>(Commit{Generation{1}, {}, true, {shard}}),
          .schedules = {{0, MergeChoice{}}},
          .health = health,
          .outcome = Outcome{.kind = OutcomeKind::done, .log = shard},
          .lineage = {2, {{1, 1}, {2, 2}}}};
}

}  // namespace bw::fuzz
