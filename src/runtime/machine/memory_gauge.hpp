#pragma once

// Measures what the processes of one machine use together, to keep them within `--memory`. Each
// publishes a claim in shared memory: what it uses now, plus what it may add before its next
// reading.

#include <atomic>

#include "runtime/memory.hpp"
#include "runtime/system.hpp"

namespace bw {

class MachineMemory {
 public:
  MachineMemory(std::uint64_t limit_bytes, std::size_t workers);

  std::size_t workers() const { return claims_.all().size() - 1; }
  std::uint64_t limit_bytes() const { return totals_[0].limit_bytes; }
  std::uint64_t claimed_bytes() const;
  std::uint64_t claimed_by_workers() const { return claimed_bytes() - claims_[workers()]; }
  bool is_filling_up() const { return claimed_bytes() > limit_bytes() / 4 * 3; }

  void claim(std::size_t slot, std::uint64_t bytes) const { claims_[slot] = bytes; }
  void claim_for_node_and_launcher(std::uint64_t bytes) const { claims_[workers()] = bytes; }

  // The system has killed a worker for lack of memory, so there is less than the limit says.
  void lower_limit() const;
  void forget_workers() const;

  void count_spilled(std::uint64_t bytes) const { totals_[0].spilled_bytes += bytes; }
  std::uint64_t spilled_bytes() const { return totals_[0].spilled_bytes; }

 private:
  struct Totals {
    std::atomic<std::uint64_t> limit_bytes;
    std::atomic<std::uint64_t> spilled_bytes;
  };

  SharedArray<Totals> totals_{1};
  SharedArray<std::atomic<std::uint64_t>> claims_;  // by slot, and then the node's
};

// The proportional set size of one process, in which a page that n processes share counts 1/n. The
// kernel has to walk all pages to compute that, so between such readings it is estimated from the
// resident size.
class ProcessGauge {
 public:
  struct Reading {
    std::uint64_t bytes = 0;
    std::uint64_t anonymous_bytes = 0;
  };

  explicit ProcessGauge(pid_t pid);
  // For the calling worker, with all that it has started, such as a reader of remote input.
  static ProcessGauge of_this_worker();

  // The reading is zero once the process has exited.
  Reading read(const MachineMemory& machine);

 private:
  fs::path dir_;
  bool counts_descendants_ = false;
  ResidentSize at_walk_;
  std::uint64_t proportional_bytes_ = 0;
  Clock::time_point walked_at_{};
  Clock::duration walk_time_{};
};

// Decides how much one worker should free.
class WorkerGauge {
 public:
  // `turn_bytes` is what one block is declared to need, or 0.
  WorkerGauge(const MachineMemory& machine, std::size_t slot, std::uint64_t turn_bytes);

  // Implements SpillHost::bytes_to_free(). It measures more often as the machine nears its limit.
  std::uint64_t bytes_to_free(std::uint64_t largest_state_bytes);
  void measure_again() { next_reading_ = {}; }

  bool is_short() const { return bytes_to_free_ > 0; }
  // For the replay log, and for messages that are not sent yet. When memory is short, each may be
  // only small. To drop the log costs less than spilling.
  bool has_room_for(std::uint64_t bytes) const;

 private:
  std::uint64_t share_bytes() const { return machine_.limit_bytes() / machine_.workers(); }

  const MachineMemory& machine_;
  std::size_t slot_;
  ProcessGauge process_;
  std::uint64_t turn_bytes_;                  // the most that the worker has grown in one turn
  std::optional<std::uint64_t> before_turn_;  // its anonymous bytes, if the last call measured them
  std::uint64_t bytes_to_free_ = 0;
  Clock::time_point next_reading_{};
};

}  // namespace bw
