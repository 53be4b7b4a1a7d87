#pragma once

#include "protocol/coordinator/output_driver.hpp"
#include "protocol/coordinator/replica_planner.hpp"

namespace bw {

// Ends a job once two machines each hold the whole of its result, so that either can deliver it
// alone. The root block's machine has the last plan state. The chunks of a gathered list lie where
// they were made, and both holders fetch them at once, beginning with those of the machines that
// finish first. If the job has tables or fields, the holders are the replicas of the output's log,
// which have most of it by then.
class ResultCollector {
 public:
  ResultCollector(Host& host, const detail::Plan& plan, ReplicaPlanner& replicas,
                  const OutputDriver& output);

  void on_generation();

  // Requests replicas of as much of the result as has been made. Returns the record that ends the
  // job, once the result is complete and has its holders.
  std::optional<Record> finish(const ClusterSnapshot& cluster);

  // Whether the result has one holder and no ordinary target for a second, so that flapping
  // machines and those on probation are being tried.
  bool is_on_last_try() const { return alone_since_.has_value(); }
  // Tells which machines on probation are worth admitting for that.
  std::function<bool(const std::string& machine, const Health&)> wanted_machines() const;

 private:
  std::vector<MachineId> replicate(const ClusterSnapshot& cluster,
                                   std::span<const ResultShard> shards, bool has_chunks,
                                   const Shard& output, MachineId root);
  bool may_end_with_one_holder(const ClusterSnapshot& cluster, std::span<const ResultShard> shards,
                               MachineId holder, MachineId root);

  Host& host_;
  const BlockId root_block_;
  ReplicaPlanner& replicas_;
  const OutputDriver& output_;

  bool has_noted_result_ = false;    // in this generation
  std::optional<Time> alone_since_;  // when this generation's last try began
  std::optional<Health> health_when_first_alone_;
  std::optional<MachineId> quickest_holder_;
};

}  // namespace bw
