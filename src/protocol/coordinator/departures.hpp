#pragma once

// Decides when machines that have had notice may go. Other policies empty them: they get no blocks,
// segments or replicas while others stay, and what they have is moved at the next commits.
//
// Each verdict is in the record, so a coordinator that has been replaced can give none. All follow
// from the heartbeats alone, so a new coordinator carries on where the last one was.

#include "protocol/coordinator/cluster_snapshot.hpp"
#include "protocol/coordinator/epoch_change.hpp"

namespace bw {

// All machines leave, and have the commit that they asked for. The lasting copy could not catch up
// if more were made.
bool is_last_commit_made(const ClusterSnapshot& cluster);

class Departures {
 public:
  // `has_work` says whether a machine has blocks, or segments that are not committed.
  Departures(const ClusterSnapshot& cluster, bool is_paused,
             const std::function<bool(MachineId)>& has_work);

  // Lets those go that the job no longer needs, apart from the coordinator. An epoch drops the open
  // checkpoint, so they wait for that if other machines need it in order to leave.
  void release(EpochChange& change, bool is_saving) const;

  // Passes the coordinator's role on, if that is all that keeps its machine in the job.
  std::optional<Record> hand_over_role() const;

  // If the job cannot go on, tells those that leave once all is saved that can be.
  std::optional<Record> let_stop() const;

 private:
  bool goes_on() const { return cluster_.goes_on && !is_paused_; }
  bool is_out_of_time(MachineId machine) const;
  bool is_coordinator(MachineId machine) const;

  const ClusterSnapshot& cluster_;
  bool is_paused_;
  std::vector<MachineId> leaving_;  // those that are present
  std::vector<MachineId> ready_;    // those of them that the job can go on without
  bool is_copying_ = false;         // some hold replicas that too few of the others have yet
};

}  // namespace bw
