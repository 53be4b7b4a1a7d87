#include "protocol/worker/merged_memory.hpp"

#include <fmt/format.h>

#include <set>

namespace bw {
namespace {

// A result is there twice while its chunks are joined, and again once a callback has decoded it.
constexpr std::uint64_t copies_in_worker = 2;
// A checkpoint copies the results on their way from one worker to its node's store.
constexpr std::uint64_t copies_to_save = 3;

std::size_t count_workers_with_blocks(const Placement& placement, MachineId machine) {
  std::set<std::uint16_t> slots;
  for (const Placement::Range& range : placement.ranges) {
    if (range.worker.machine == machine) slots.insert(range.worker.slot);
  }
  return slots.size();
}

}  // namespace

std::optional<std::string> lack_of_room(const WorkerEnvironment& env, const MergedValues& held,
                                        std::uint64_t bytes) {
  for (std::uint32_t merge = 0; merge < env.plan.merge_count; ++merge)
    bytes += held.bytes(merge).size();
  const std::uint64_t room = env.settings.max_merged_bytes;
  const auto needed_by = [bytes](std::size_t workers) {
    return (workers * copies_in_worker + copies_to_save) * bytes;
  };
  // Nearly all results are small, and the placement of a large job is long.
  if (needed_by(env.view->member(env.self.machine).worker_group.ports.size()) <= room)
    return std::nullopt;
  const std::uint64_t needed =
      needed_by(count_workers_with_blocks(env.view->placement, env.self.machine));
  if (needed <= room) return std::nullopt;
  std::string why = fmt::format(
      "the results of the job's merges need {}M on a machine, since each worker has its own "
      "copies, but --memory leaves {}M for them; resume the job with more --memory",
      (needed >> 20) + 1, room >> 20);
  if (needed_by(1) <= room) {
    why += fmt::format(", or start it again with --processes {}",
                       (room / bytes - copies_to_save) / copies_in_worker);
  }
  return why;
}

}  // namespace bw
