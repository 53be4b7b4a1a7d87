#pragma once

#include "protocol/coordinator/epoch_change.hpp"
#include "protocol/coordinator/hang_detector.hpp"

namespace bw {

// Decides what follows from a callback that crashes, throws or hangs. That is first taken to be the
// fault of its machine, which is quarantined while the block runs elsewhere. The job fails only
// once that has not helped.
class HealthMonitor {
 public:
  HealthMonitor(Host& host, const Health& health, Time now) : host_(host) {
    on_health(health, now);
  }

  // Call it with every new record.
  void on_health(const Health& health, Time now) { timer_.on_health(health, now); }

  // Proposes that the job fail, if a crash or an exception has proved to be the job's own fault.
  std::optional<Record> fail_job(const ClusterSnapshot& cluster) const;
  // Proposes the end of those quarantines that have expired, or have proved undeserved.
  std::optional<Record> release_machines(const ClusterSnapshot& cluster) const;

  // Counts the evictions that `change` has so far against their machines.
  static void count_losses(const ClusterSnapshot& cluster, EpochChange& change);
  // Evicts the machines whose workers are alive, but have thrown an exception or hang.
  void evict_failing_machines(const ClusterSnapshot& cluster, EpochChange& change) const;
  // Whether an exception may be due only to a replay, so that a rollback is to try it again.
  static bool suspects_replay(const ClusterSnapshot& cluster);

  std::vector<LongCall> long_calls(const ClusterSnapshot& cluster) const;

 private:
  Host& host_;
  QuarantineTimer timer_;
};

// Logs the quarantines that begin and end between two records.
void note_quarantines(Host& host, const Health& before, const Health& after);

}  // namespace bw
