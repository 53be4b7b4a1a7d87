#pragma once

// What the dealer and the nodes both derive from the plan and the record.

#include <algorithm>
#include <blockwork/detail/plan.hpp>

#include "protocol/record.hpp"

namespace bw {

// Workers that share a core add nothing, so no more than this many compute at a time.
inline std::int64_t usable_cores(const WorkerGroup& group) {
  return std::clamp<std::int64_t>(group.cores, 1, std::ssize(group.ports));
}

// How many windows a machine computes at a time.
inline std::int64_t count_lanes(const detail::Plan& plan, std::int64_t cores) {
  const SlideHints& hints = plan.slide->hints;
  if (hints.machines_per_window > 1) return 1;
  return hints.windows_at_once == 0 ? cores : std::min<std::int64_t>(cores, hints.windows_at_once);
}

inline std::map<MachineId, IncarnationId> helpers_in(std::span<const WorkerId> team,
                                                     const View& view) {
  std::map<MachineId, IncarnationId> helpers;
  for (const WorkerId worker : team) {
    if (worker.machine != team.front().machine)
      helpers[worker.machine] = view.member(worker.machine).worker_group.incarnation;
  }
  return helpers;
}

inline std::int64_t committed_windows(const Record& record) {
  return record.commit ? static_cast<std::int64_t>(record.commit->round.value) : 0;
}

inline std::int64_t divide_up(std::int64_t count, std::int64_t parts) {
  return (count + parts - 1) / parts;
}

}  // namespace bw
