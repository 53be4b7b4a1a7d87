#pragma once

// The coordinator's share of the output's log (output_log.hpp): it chooses the replicas, tells them
// how far the log is complete and where its pieces are, and finds those that have synced it.

#include "protocol/coordinator/cluster_snapshot.hpp"

namespace bw {

class OutputDriver {
 public:
  // Makers count their pieces anew in each generation.
  void on_generation() { assignment_ = {}; }
  // Call it before each decision. On the `last_try` for a second holder of the result, flapping
  // machines may become replicas too.
  void update(const ClusterSnapshot& cluster, const LinkMonitor& links,
              const Checkpoint& checkpoint, bool last_try);

  const std::vector<MachineId>& replicas() const { return replicas_; }  // by rank
  bool is_committed_log_missing() const { return is_missing_; }  // no live machine has it whole
  std::optional<OutputAssignment> assignment_of(MachineId machine) const;

  // The log through exactly this round, with the machines that have synced it: first the replicas,
  // by rank. It has no holders if none has.
  Shard synced_through(Round round, std::span<const MemberHeartbeat> heartbeats) const;

  // Those holders of the whole `log` that also have the rest of the result. There are none until
  // the first replica is among them, since it has begun to write the files.
  std::vector<MachineId> holders_of_result(const Shard& log,
                                           std::span<const MachineId> of_rest) const;

 private:
  void choose_replicas(const ClusterSnapshot& cluster, const LinkMonitor& links, bool last_try);
  std::size_t rank_of(MachineId machine) const;  // past the last if it is no replica

  std::vector<MachineId> replicas_;
  OutputAssignment assignment_;             // but for its rank
  std::map<MachineId, Address> holders_;    // of the commit's log, or of what is left of it
  std::vector<MachineId> damaged_holders_;  // if there is no whole one: they complete each other
  bool is_missing_ = false;
};

}  // namespace bw
