#pragma once

#include "protocol/coordinator/checkpoint_driver.hpp"
#include "protocol/coordinator/output_driver.hpp"
#include "protocol/coordinator/replica_planner.hpp"

namespace bw {

// Makes commits. It feeds the CheckpointDriver with what the heartbeats say, has every shard of the
// checkpoint replicated, and only then proposes the record that commits it.
class CommitPlanner {
 public:
  CommitPlanner(Host& host, CheckpointDriver& driver, ReplicaPlanner& replicas,
                const OutputDriver& output)
      : host_(host), driver_(driver), replicas_(replicas), output_(output) {}

  // Takes the checkpoint one step further. Returns a record that commits it, or one that drops it
  // by beginning a new generation. `move_pays` asks for a checkpoint at which blocks can be moved.
  std::optional<Record> advance(const ClusterSnapshot& cluster, bool move_pays);

 private:
  void agree_on_round(const ClusterSnapshot& cluster, bool move_pays);
  std::optional<std::string_view> reason_to_drop(const ClusterSnapshot& cluster,
                                                 bool move_pays) const;
  std::optional<Commit> replicate(const ClusterSnapshot& cluster, std::size_t needed);

  Host& host_;
  CheckpointDriver& driver_;
  ReplicaPlanner& replicas_;
  const OutputDriver& output_;
};

// What a checkpoint would have to save if it were taken now.
CheckpointPolicy::Size checkpoint_size(const ClusterSnapshot& cluster);

}  // namespace bw
