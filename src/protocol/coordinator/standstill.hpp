#pragma once

#include "protocol/coordinator/replica_planner.hpp"

namespace bw {

// Notices that a job has stopped advancing, and tells from the heartbeats what it waits for. That
// is only shown to people: no decision depends on it.
class Standstill {
 public:
  // What the other policies have asked of the machines.
  struct Demands {
    bool is_saving = false;
    const ReplicaPlanner::Requests* replicas = nullptr;
    std::span<const MachineId> output_replicas{};
  };

  // Returns such a text as "m2 to store a replica", or nothing while the job advances.
  const std::string& review(const ClusterSnapshot& cluster, const Progress& total,
                            const Demands& demands);

 private:
  // The round, the share of the plan, the commits, and the time spent in short callbacks.
  using Mark = std::tuple<std::optional<Round>, float, std::uint64_t, double>;

  std::optional<Mark> mark_;
  Time since_{};  // when the mark changed, or the text was last made
  std::string waiting_for_;
};

}  // namespace bw
