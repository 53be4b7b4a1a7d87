#pragma once

// How long a worker with a core of its own polls for messages before it sleeps. Waking up costs
// more than a whole round of small blocks, but polling through a long wait wastes the processor.
// Other jobs may want that core too, so a worker that keeps losing it stops polling for a while.
// See journal/all-reduce.md and journal/round-roofline.md.

#include <algorithm>

#include "runtime/system.hpp"

namespace bw {

class SpinPolicy {
 public:
  Clock::duration next_spin() const { return base_ + earned_; }

  // A step of a spin that takes this long suggests that another process has had the core.
  static constexpr Clock::duration min_interruption = std::chrono::microseconds(25);

  // Each interruption adds to a debt, which passing time pays off. So the odd one from a node's
  // thread changes nothing, and the core counts as shared once they take a 32nd of the time.
  void on_interrupted(Clock::time_point now, Clock::duration lost) {
    paid_off_at_ = std::min(std::max(paid_off_at_, now) + 32 * lost, now + max_debt);
  }
  bool is_core_shared(Clock::time_point now) const { return paid_off_at_ > now + tolerated_debt; }

  // A worker that has more work than fits one slice earns half of that time for later spins.
  void on_full_slice(Clock::duration slice) { earned_ = std::min(earned_ + slice / 2, max_earned); }

  // From this point of a spin on, the worker offers its core to others. On a busy host, the worker
  // that it waits for may be among them.
  static bool should_yield(Clock::duration waited) { return waited > yield_after; }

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
  static constexpr Clock::duration yield_after = std::chrono::microseconds(20);
  static constexpr Clock::duration tolerated_debt = std::chrono::milliseconds(20);
  static constexpr Clock::duration max_debt = std::chrono::milliseconds(70);
  static constexpr Clock::duration min_base = std::chrono::microseconds(100);
  static constexpr Clock::duration max_base = std::chrono::microseconds(800);
  static constexpr Clock::duration max_earned = std::chrono::milliseconds(3);

  Clock::duration base_ = min_base;
  Clock::duration earned_{};
  Clock::time_point paid_off_at_;
};

}  // namespace bw
