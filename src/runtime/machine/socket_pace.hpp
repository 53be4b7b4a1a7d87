#pragma once

// Says when a busy worker looks at its sockets. That is a system call, which takes longer than a
// frame needs through shared memory. So sockets that have been quiet are looked at only now and
// then. A worker that sleeps is woken by them at once in any case.

#include <utility>

#include "runtime/system.hpp"

namespace bw {

class SocketPace {
 public:
  // Something has been sent or received on a socket.
  void on_used() { was_used_ = true; }

  bool is_due(Clock::time_point now) {
    if (std::exchange(was_used_, false)) quiet_from_ = now + quiet_after;
    if (now >= quiet_from_ && now < looked_at_ + quiet_interval) return false;
    looked_at_ = now;
    return true;
  }

 private:
  static constexpr Clock::duration quiet_after = std::chrono::milliseconds(1);
  static constexpr Clock::duration quiet_interval = std::chrono::microseconds(20);

  bool was_used_ = false;
  Clock::time_point quiet_from_;
  Clock::time_point looked_at_;
};

}  // namespace bw
