#pragma once

#include "protocol/host.hpp"

namespace bw {

// Times the callbacks of a machine's workers, by looking at each worker once a tick. The node does
// this because a worker that hangs can report nothing, and so that a worker need not read a clock
// for each callback.
class CallbackTimer {
 public:
  // Begins to time new workers. The callbacks of the old ones did not finish, and so do not count.
  void restart(std::size_t workers) { running_.assign(workers, std::nullopt); }

  // `mark` is empty if the worker is in no callback.
  void observe(std::uint16_t slot, std::optional<CallbackMark> mark, Time now);

  // Leaves out whatever took less than Timeouts::long_callback.
  CallbackTimes times(Time now) const;

 private:
  struct Running {
    CallbackMark mark;
    Time since{};
  };

  std::vector<std::optional<Running>> running_;         // by slot
  std::map<std::uint32_t, Duration> longest_finished_;  // by step
  Duration last_finished_{};
  Time last_finished_at_{};
};

}  // namespace bw
