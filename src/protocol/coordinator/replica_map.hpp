#pragma once

// Where the copies are at this moment, going by what the nodes that are present say, and where more
// should go. The ledger's lists of holders are only a guide for fetching.

#include "protocol/coordinator/failure_detector.hpp"

namespace bw {

// What one machine has made of the result: its pieces, or the last plan state.
struct ResultShard {
  Hash manifest;
  MachineId maker;
  std::uint64_t piece_bytes = 0;  // 0 for the plan state
};

class ReplicaMap {
 public:
  ReplicaMap(const FailureDetector& roll, const View& view, Generation generation);

  const std::vector<MachineId>& holders(Hash manifest) const;

  // A keeper is a member that is present and can take copies.
  std::size_t replica_targets() const { return targets_.size(); }
  bool has_target_besides(MachineId machine) const {
    return targets_.size() > 1 || (targets_.size() == 1 && targets_.front() != machine);
  }

  std::vector<MachineId> target_ids(bool with_flapping) const;
  bool is_preferred(MachineId target) const {
    return std::ranges::binary_search(preferred_, target);
  }
  const LinkMonitor& links() const { return links_; }
  const PeerState* peer(MachineId machine) const;  // null unless it is present

  // Those that hold every one of `result_shards`, and will not throw any away.
  std::vector<MachineId> holders_of_all(std::span<const ResultShard> result_shards) const;

  // Has the root's machine and so many `others` fetch what they lack of `result_shards`.
  void gather(std::span<const ResultShard> result_shards, MachineId root, std::size_t others);

  // Has `machine` fetch the first few of `result_shards` that it lacks.
  void fetch_result_to(std::span<const ResultShard> result_shards, MachineId machine);

  // Has the machines that keep being cut off fetch them too: the last try for a second holder.
  void try_flapping_machines(std::span<const ResultShard> result_shards, MachineId root);

  // One of several copies from the same source. Each is sent to another stretch of the roster.
  struct Nth {
    std::size_t index;
    std::size_t count;
  };

  // Fills in the holders of a part that `maker` has saved for the open cut. True if there are
  // `needed` of them; otherwise sends someone for a copy.
  bool ensure_replicated(Shard& shard, std::size_t needed, MachineId maker, Nth nth);

  // Sends someone for a second copy of a committed part that has only one, or for the rest of a
  // damaged copy if it has none.
  void repair(const Shard& shard);

  using ReplicateRequests = std::map<MachineId, std::vector<ReplicateRequest>>;
  ReplicateRequests take_requests() { return std::move(replicate_requests_); }

 private:
  void repair_from_partial(const Shard& shard);
  void request_replica(Hash manifest, MachineId source, Nth nth);
  std::optional<MachineId> find_target(MachineId source, Nth nth,
                                       const std::function<bool(MachineId)>& suits) const;

  const LinkMonitor& links_;
  std::map<Hash, std::vector<MachineId>> holders_;
  std::map<MachineId, const PeerState*> present_;
  std::vector<bool> up_to_date_;      // by machine: it knows this generation
  std::vector<MachineId> targets_;    // rising
  std::vector<MachineId> preferred_;  // those of them that are not shunned
  std::vector<MachineId> flapping_;   // would be keepers, but keep being cut off
  ReplicateRequests replicate_requests_;
};

}  // namespace bw
