#pragma once

#include "protocol/coordinator/checkpoint_driver.hpp"
#include "protocol/coordinator/health_monitor.hpp"
#include "protocol/coordinator/standstill.hpp"
#include "protocol/segments/dealer.hpp"

namespace bw {

// Writes the CoordinatorStatus to the ledger. It tells `blockwork status` how the job is doing, and
// it tells the other nodes that the coordinator is still at work.
class StatusPublisher {
 public:
  // What the other policies know that the status shows.
  struct Situation {
    const BlockRanges& missing;
    std::set<Hash> missing_manifests{};
    std::optional<Seconds> redo_in{};
    std::vector<MachineId> full_stores;
    const CheckpointDriver& checkpoints;
    bool cannot_write = false;
    bool awaits_second_store = false;
    bool awaits_word = false;
    std::string lasting_trouble{};
    Standstill::Demands demands{};
    const Dealer* dealer = nullptr;
  };

  StatusPublisher(NodeHost& host, const Record& record, Duration under_way_at = {});

  // Writes at once if the job's state or epoch has changed, and otherwise at regular intervals.
  void publish(const ClusterSnapshot& cluster, const Situation& situation);

  const CoordinatorStatus& latest() const { return status_; }
  bool is_due(Time now) const { return now - published_at_ >= Timeouts::status_interval; }

 private:
  Progress known_progress(const ClusterSnapshot& cluster) const;
  JobState job_state(const ClusterSnapshot& cluster, bool is_paused, bool is_restoring) const;

  NodeHost& host_;
  CoordinatorStatus status_;
  Standstill standstill_;
  Time published_at_{};
};

}  // namespace bw
