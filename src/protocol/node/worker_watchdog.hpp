#pragma once

#include <optional>
#include <vector>

#include "protocol/timeouts.hpp"

namespace bw {

// Finds a worker process that is blocked outside any callback, for example on a lock that it
// inherited through fork(). Nothing else would notice it: its heartbeat thread still runs, its
// connections stay open, and the hang detector times only callbacks.
class WorkerWatchdog {
 public:
  struct Sample {
    std::uint64_t activity = 0;  // see NodeHost::worker_activity
    bool in_callback = false;
  };

  // Begins to watch a new group of workers.
  void restart(std::size_t workers, Time now) { workers_.assign(workers, {.active_at = now}); }

  void observe(std::uint16_t slot, Sample sample, Time now) {
    Watched& worker = workers_.at(slot);
    if (sample.in_callback || sample.activity != worker.activity) worker = {sample.activity, now};
  }

  // The slot of a worker that has shown no activity for longer than `timeout`.
  std::optional<std::uint16_t> find_blocked(Time now, Duration timeout) const {
    for (std::size_t slot = 0; slot < workers_.size(); ++slot) {
      if (now - workers_[slot].active_at > timeout) return slot;
    }
    return std::nullopt;
  }

 private:
  struct Watched {
    std::uint64_t activity = 0;
    Time active_at{};
  };

  std::vector<Watched> workers_;  // by slot
};

}  // namespace bw
