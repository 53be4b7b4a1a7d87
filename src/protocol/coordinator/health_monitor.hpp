#pragma once

#include "protocol/coordinator/epoch_change.hpp"
#include "protocol/coordinator/hang_detector.hpp"

namespace bw {

// Decides what follows from a callback that crashes, throws or hangs. That is first taken to be the
// fault of its machine, which is quarantined while the block runs elsewhere. The job fails only
// once that has not helped.
class HealthMonitor {
 public:
  // Proposes that the job fail, if a crash or an exception has proved to be the job's own fault.
  static std::optional<Record> fail_job(const ClusterSnapshot& cluster);
  // Whether a new epoch should wait, since machine after machine is failing in one round.
  bool awaits_more_failures(const ClusterSnapshot& cluster);

  // Proposes the end of those quarantines that have expired, or have proved undeserved.
  static std::optional<Record> release_machines(const ClusterSnapshot& cluster);

  // Counts the evictions that `change` has so far against their machines.
  static void count_losses(const ClusterSnapshot& cluster, EpochChange& change);
  // Evicts the machines whose workers are alive, but have thrown an exception or hang.
  static void evict_failing_machines(const ClusterSnapshot& cluster, EpochChange& change);
  // Whether an exception may be due only to a replay, so that a rollback is to try it again.
  static bool suspects_replay(const ClusterSnapshot& cluster);

  static std::vector<LongCall> long_calls(const ClusterSnapshot& cluster);

 private:
  struct Wave {
    Round round;
    Epoch epoch;
    std::uint32_t recoveries = 0;
    std::size_t pending = 0;  // failures in that epoch
    Time grew_at{};
  };

  std::optional<Wave> wave_;
};

// Notes the quarantines that the proposed record begins and ends.
void note_quarantines(const ClusterSnapshot& cluster, const Health& after);

}  // namespace bw
