#pragma once

#include "protocol/host.hpp"

namespace bw {

// Tells whether each of a machine's workers is running, stopped, blocked or in a long callback. The
// node does this by looking once a tick, because a worker that hangs can report nothing, and so
// that a worker need not read a clock for each callback.
class WorkerWatch {
 public:
  WorkerWatch(NodeHost& host, const Timeouts& timeouts) : host_(host), timeouts_(timeouts) {}

  // Begins to watch new workers. The callbacks of the old ones did not finish, and so do not count.
  void restart(std::size_t workers, std::size_t cores, Time now);

  // Call it at every tick. Returns true if a worker is lost, after saying why in the log.
  bool has_lost_one(Time now);

  // Call it when a worker has finished a task, so that no heartbeat says that it is still in that.
  void look_at(std::uint16_t slot, Time now) {
    observe(workers_[slot], host_.sample_worker(slot), now);
  }

  bool is_any_working() const {
    return std::ranges::any_of(
        workers_, [](auto& one) { return one.last.callback && !one.last.awaits_peer; });
  }
  // Leaves out whatever took less than Timeouts::long_callback.
  CallbackTimes times(Time now) const;

 private:
  struct Watched {
    WorkerSample last;
    Time callback_since{};
    Time beat_at{};
    Time active_at{};  // when its main thread last ran, wanted to, or was in a callback
    Time asked_at{};   // when the kernel was last asked about that thread
    std::uint64_t clock_ticks = 0;
    std::optional<std::uint64_t> ticks_early_in_turn{};  // once a turn of its loop has proved long
  };

  void observe(Watched& worker, const WorkerSample& sample, Time now);
  bool is_stopped(std::uint16_t slot, Time now);
  bool is_blocked(std::uint16_t slot, Time now);

  NodeHost& host_;
  const Timeouts& timeouts_;
  std::vector<Watched> workers_;                        // by slot
  std::map<std::uint32_t, Duration> longest_finished_;  // by step
  std::uint32_t spinners_ = 0;                          // that have been given up
  std::size_t usable_cores_ = 1;
  Time sampled_at_{};
  Seconds busy_{};
  Duration last_finished_{};
  Time last_finished_at_{};
};

}  // namespace bw
