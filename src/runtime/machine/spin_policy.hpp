#pragma once

// How long a worker with a core of its own polls for messages before it sleeps. Waking up costs
// more than a whole round of small blocks, but polling through a long wait wastes the processor.
// See journal/all-reduce.md.

#include <algorithm>

#include "runtime/system.hpp"

namespace bw {

class SpinPolicy {
 public:
  Clock::duration next_spin() const { return base_ + earned_; }

  // A worker that has more work than fits one slice earns half of that time for later spins.
  void on_full_slice(Clock::duration slice) { earned_ = std::min(earned_ + slice / 2, max_earned); }

  // From this point of a spin on, the worker offers its core to others. On a busy host, the worker
  // that it waits for may be among them.
  static bool should_yield(Clock::duration waited) { return waited > min_base; }

  // A message has arrived while the worker polled. If that took longer than the whole spin, another
  // process has had the core, and the worker would have done better to sleep.
  void on_spin(Clock::duration waited) {
    if (waited > next_spin()) base_ = min_base;
    earned_ = std::clamp(next_spin() - waited, Clock::duration(), earned_);
  }

  // The worker has polled in vain, and then slept. If that whole wait was short, it polls for
  // longer the next time. So it stays awake through a series of short rounds, in which it has too
  // little work to earn anything.
  void on_sleep(Clock::duration waited) {
    earned_ = {};
    base_ = waited < max_base ? std::min(2 * base_, max_base) : std::max(base_ / 2, min_base);
  }

  // Waking up costs little beside a long callback or a write to the disk.
  void on_slow_work() { *this = {}; }

 private:
  static constexpr Clock::duration min_base = std::chrono::microseconds(100);
  static constexpr Clock::duration max_base = std::chrono::microseconds(800);
  static constexpr Clock::duration max_earned = std::chrono::milliseconds(3);

  Clock::duration base_ = min_base;
  Clock::duration earned_{};
};

}  // namespace bw
