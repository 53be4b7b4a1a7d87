#pragma once

// Finds pairs of machines that cannot reach each other although the coordinator hears both, and
// chooses who must go. What it remembers is true of one side of a partition, and so, unlike a
// quarantine, it ends with the coordinator.

#include <set>
#include <span>

#include "protocol/record.hpp"

namespace bw {

class LinkMonitor {
 public:
  // One live member.
  struct Sample {
    MachineId machine;
    IncarnationId incarnation;
    const std::set<IncarnationId>* unreachable =
        nullptr;  // as it reports them; null if it is not heard
    Time heard_at{};
    bool has_blocks = true;
    bool is_coordinator = false;
  };

  // A report counts once both ends have been heard this long after it: otherwise one has just died.
  explicit LinkMonitor(Duration confirm_delay) : confirm_delay_(confirm_delay) {}

  // The machines that must go so that all the rest can reach each other.
  std::vector<MachineId> machines_to_evict(std::span<const Sample> members, Time now);

  // The machine is to get no blocks or replicas for a while, if others can; for longer each time.
  void avoid(MachineId machine, Time now);
  bool is_avoided(MachineId machine, Time now) const { return now < of(machine).avoided_until; }
  bool keeps_failing(MachineId machine, Time now) const;

  // Now or ever.
  const std::set<MachineId>& partitioned_from(MachineId machine) const {
    return of(machine).partitioned_from;
  }

 private:
  struct History {
    Time avoided_until{};
    int failures = 0;
    std::set<MachineId> partitioned_from;
  };
  using BrokenLink = std::pair<const Sample*, const Sample*>;

  const History& of(MachineId machine) const;
  std::vector<BrokenLink> confirm_reports(std::span<const Sample> members, Time now);

  Duration confirm_delay_;
  std::map<MachineId, History> histories_;
  std::map<std::pair<IncarnationId, IncarnationId>, Time> reported_since_;  // who, and about whom
};

}  // namespace bw
