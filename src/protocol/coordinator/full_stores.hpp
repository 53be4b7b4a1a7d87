#pragma once

// Decides what to do about machines whose stores refuse writes. As a rule their blocks go to other
// machines. But if the result or the output fits in no store, that would compute it again and
// again. So once the evidence points to its size, the blocks stay where they are, and the job
// pauses until there is room. It tries other machines only now and then.

#include "protocol/messages/node.hpp"

namespace bw {

class FullStores {
 public:
  // A live member, as it has reported in this generation.
  struct Machine {
    MachineId id;
    IncarnationId incarnation;
    bool has_blocks = false;
    bool is_failing = false;  // it cannot store what its blocks have made
    bool is_writable = true;  // it has passed a small probe since it last failed
  };

  // How far the job is. Full stores can hold it up only if it has a result or an output to store.
  struct Job {
    bool is_finished = false;
    bool has_outputs = false;
    Round slowest;
  };

  // Returns the machines to evict. Call it before each decision on a new epoch.
  std::vector<MachineId> review(std::span<const Machine> machines, const Job& job, Time now);
  // A commit shows that the stores take writes, so earlier refusals no longer prove anything.
  void on_commit();

  // The machines for which the job is paused, if it is.
  std::vector<MachineId> paused_for() const;
  // How long to wait before the result is written again.
  Duration retry_interval(Time now) const;

 private:
  struct Pause {
    Time since;
    Time last_failure;
    std::vector<MachineId> machines;
  };

  bool may_share_a_cause(std::span<const Machine> machines, Time now);
  bool is_time_to_try_elsewhere(std::span<const Machine> machines, Time now) const;
  void count_working_stores(std::span<const Machine> machines);

  // Those that were evicted for refusing the result, and have not passed a probe yet.
  std::map<IncarnationId, MachineId> evicted_;
  std::size_t working_stores_evicted_ = 0;  // those that have passed one since
  Round slowest_;
  Time advanced_at_{};
  std::optional<Pause> pause_;
  std::optional<Time> most_failed_at_;
  std::optional<Time> some_work_since_;  // while others fail, and since the last commit
};

}  // namespace bw
