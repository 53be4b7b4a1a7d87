#pragma once

#include "protocol/coordinator/output_driver.hpp"
#include "protocol/coordinator/replica_planner.hpp"
#include "protocol/segments/segment_table.hpp"

namespace bw {

// Makes the commits of a job that slides. A commit is a prefix of accepted windows: their output,
// and one shard with the seam and the carry at its end. Nothing waits for it, except that with
// `--commit N` no window beyond each N-th is accepted meanwhile.
class PrefixCommitter {
 public:
  struct Checkpoint {
    std::int64_t end = 0;
    MachineId saver;
    Edge edge;
  };

  PrefixCommitter(Host& host, ReplicaPlanner& replicas, const OutputDriver& output)
      : host_(host), replicas_(replicas), output_(output) {}

  void on_record(const Record& before, const Record& after);

  // Whether the prefix that is accepted must be committed before it may grow.
  static bool holds_back(const ClusterSnapshot& cluster, const SegmentTable& table);
  // Opens a checkpoint of all that is accepted, if one is due.
  void consider(const ClusterSnapshot& cluster, const SegmentTable& table,
                const CheckpointHistory& history);
  const std::optional<Checkpoint>& checkpoint() const { return checkpoint_; }

  // Requests replicas for the checkpoint, and returns its commit once it has them and `is_checked`.
  std::optional<Record> advance(const ClusterSnapshot& cluster, bool is_checked);

 private:
  Host& host_;
  ReplicaPlanner& replicas_;
  const OutputDriver& output_;
  std::optional<Checkpoint> checkpoint_;  // of this generation
  std::optional<Time> unsaved_since_;     // when a window beyond the commit was first accepted
};

inline bool can_save(const ClusterSnapshot& cluster) {
  return cluster.replicas_needed(cluster.replicas.targets().size()) > 0;
}

}  // namespace bw
