#pragma once

// This machine's replicas of the output's logs: the main one, and any stripes.

#include "protocol/node/output_replica.hpp"

namespace bw {

// The calls are those of OutputReplica.
class OutputReplicas {
 public:
  OutputReplicas(NodeContext& context, ReplicaManager& replica_manager,
                 std::function<void()> changed)
      : context_(context), replica_manager_(replica_manager), changed_(std::move(changed)) {
    replicas_.try_emplace(main_log, context_, replica_manager_, changed_);
  }

  void on_record(const Record& record);
  void on_assignments(const OutputAssignments& assignments, const Record& record);
  void on_pieces(const PiecesGiven& given);
  void on_missing(Hash blob);
  void serve(const PiecesWanted& request) const;

  void for_each_transfer(const std::function<void(Transfer&)>& visit);
  void tick();

  void add_to(Heartbeat& heartbeat) const;
  bool list_blobs(std::vector<Hash>& blobs) const;

 private:
  bool add(LogId log);  // returns whether it is new

  NodeContext& context_;
  ReplicaManager& replica_manager_;
  std::function<void()> changed_;
  std::map<LogId, OutputReplica> replicas_;
};

}  // namespace bw
