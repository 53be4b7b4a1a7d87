#pragma once

// The coordinator's part in one of the output's logs, be it the main one or a stripe. It chooses
// the replicas, and finds those that have synced the log.

#include "protocol/coordinator/cluster_snapshot.hpp"

namespace bw {

class LogDriver {
 public:
  // What the choice of replicas goes by. `view` is the record's, or one that is to replace it.
  struct Choice {
    const ClusterSnapshot& cluster;
    const View& view;
    const ReplicaMap& replicas;
    const LinkMonitor& links;
    bool last_try = false;                      // flapping machines may be chosen too
    std::span<const MachineId> peers{};         // that the replicas must reach
    const std::multiset<MachineId>* busy = {};  // once for each other log that they keep
  };

  explicit LogDriver(LogId log) : log_(log) {}

  // Until it has chosen replicas, the machines keep the ranks that the last coordinator gave out.
  void inherit_rank(MachineId machine, std::uint32_t rank) { inherited_ranks_[machine] = rank; }
  void forget_inherited_ranks() { inherited_ranks_.clear(); }

  std::vector<MachineId> choose_replicas(const Choice& choice) const;  // by rank
  void set_replicas(std::vector<MachineId> replicas);
  void set_makers(Round through, std::vector<OutputAssignment::Maker> makers);
  void ask_for(Round to_commit) { assignment_.to_commit = to_commit; }
  void find_committed(const ClusterSnapshot& cluster);

  const std::vector<MachineId>& replicas() const { return replicas_; }
  const std::vector<MachineId>& damaged_holders() const { return damaged_holders_; }
  std::optional<OutputAssignment> assignment_of(MachineId machine) const;

  // Describes this stripe as a source of pieces for the main log, and lowers `through` to the last
  // round whose pieces it can list. Returns nothing if no machine keeps it.
  std::optional<OutputAssignment::Maker> as_maker(const ClusterSnapshot& cluster,
                                                  Round& through) const;

  // Returns the log through exactly this round, with the machines that have synced it, if any have.
  // The replicas come first among them, by rank.
  Shard synced_through(Round round, std::span<const MemberHeartbeat> heartbeats) const;

 private:
  std::size_t rank_of(MachineId machine) const;  // past the last if it is no replica
  std::vector<MachineId> choose_for_main_log(const Choice& choice) const;
  std::vector<MachineId> choose_for_stripe(const Choice& choice) const;

  LogId log_;
  std::vector<MachineId> replicas_;
  std::map<MachineId, std::uint32_t> inherited_ranks_;
  OutputAssignment assignment_;           // what every replica is told, apart from its rank
  std::map<MachineId, Address> holders_;  // of the commit's log, or of what is left of it
  // If no holder has the whole log, these fetch what they lack from each other.
  std::vector<MachineId> damaged_holders_;
  std::vector<MachineId> retrievers_;  // those of them that are to retrieve it as well
  Hash committed_head_;
};

}  // namespace bw
