#pragma once

#include "protocol/coordinator/capacity.hpp"
#include "protocol/coordinator/loss_policy.hpp"

namespace bw {

// Turns a change of members into the record of a new epoch: it places the lost blocks, and chooses
// between replay and rollback. Starting, recovering and resuming are all this one operation. If a
// block that must be restored has no live replica, it pauses the job instead, until
// the LossPolicy gives that block up.
class RecoveryPlanner {
 public:
  explicit RecoveryPlanner(Host& host) : host_(host) {}

  void on_record(const Record& before, const Record& after);

  // Returns nothing if the change is not needed, or cannot be made yet.
  std::optional<Record> plan(const ClusterSnapshot& cluster, EpochChange change,
                             const Burdens& burdens, const LossPolicy& losses = LossPolicy());
  // The same, for a change whose lost blocks are known to have live replicas.
  Record begin_epoch(const ClusterSnapshot& cluster, EpochChange change, const ReplicaMap& replicas,
                     const Burdens& burdens) const;

  bool is_paused() const { return !missing_.empty(); }
  const BlockRanges& missing() const { return missing_; }  // the blocks that it is paused for
  // While it is paused: every part of the commit that cannot be had.
  const std::set<Hash>& missing_manifests() const { return missing_manifests_; }
  // Whether the job is paused because no machine that is left may go on from its saved work.
  bool awaits_word() const { return awaits_word_; }

 private:
  bool pause(const ClusterSnapshot& cluster, const ReplicaMap& replicas,
             const BlockRanges& missing);
  Placement place_blocks(const ClusterSnapshot& cluster, const EpochChange& change,
                         const BlockRanges& lost, const Burdens& burdens) const;

  Host& host_;
  BlockRanges missing_;
  std::set<Hash> missing_manifests_;
  bool awaits_word_ = false;
};

}  // namespace bw
