#pragma once

#include "protocol/coordinator/full_stores.hpp"
#include "protocol/coordinator/health_monitor.hpp"
#include "protocol/coordinator/outage_watch.hpp"

namespace bw {

// Finds every reason for a new epoch: machines to evict, machines to admit, and the need for a
// rollback. An evicted machine that is still running comes straight back with new workers, so its
// replicas stay within reach.
class MembershipPolicy {
 public:
  // What the other policies know that bears on this one.
  struct Situation {
    bool is_checkpoint_open = false;
    Round slowest{};    // the round that the status shows
    Seconds unsaved{};  // the time that the job has run since its last commit
    // Whether a machine is wanted as the second holder of the result, in spite of its probation.
    std::function<bool(const std::string& machine, const Health&)> wanted_for_result{};
  };

  MembershipPolicy(LinkMonitor& links, Standings& standings, Time now)
      : links_(links), standings_(standings), generation_began_at_(now) {}

  void on_record(const Record& before, const Record& after, Time now);

  // Returns nothing while it is better to wait: for more machines to join at the start, or for more
  // to go silent or return. Otherwise the change that is returned may still not be needed.
  std::optional<EpochChange> assess(const ClusterSnapshot& cluster, const Situation& situation);

  const FullStores& full_stores() const { return full_stores_; }
  // Whether the job has not started, or started over, for longer than machines take to arrive,
  // because it could not save its input.
  bool awaits_second_store() const { return awaits_second_store_; }

 private:
  bool awaits_other_side(const ClusterSnapshot& cluster);
  void evict_partitioned(const ClusterSnapshot& cluster, EpochChange& change);
  void evict_full_stores(const ClusterSnapshot& cluster, Round slowest, EpochChange& change);
  bool is_checkpoint_stuck(const ClusterSnapshot& cluster, bool is_open) const;

  LinkMonitor& links_;
  Standings& standings_;
  FullStores full_stores_;
  OutageWatch outage_;
  std::set<MachineId> refusing_replicas_;  // so that each refusal is counted once
  bool awaits_second_store_ = false;
  std::optional<Time> outnumbered_since_;
  Time generation_began_at_;
};

}  // namespace bw
