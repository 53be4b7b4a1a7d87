#include "protocol/node/worker_watch.hpp"

#include <fmt/format.h>

namespace bw {

using State = KernelSample::State;

void WorkerWatch::restart(std::size_t workers, std::size_t cores, Time now) {
  workers_.assign(workers, {{}, now, now, now, now});
  usable_cores_ = std::min(workers, cores);
  sampled_at_ = now;
  busy_ = {};
}

bool WorkerWatch::has_lost_one(Time now) {
  for (std::size_t slot = 0; slot < workers_.size(); ++slot) {
    observe(workers_[slot], host_.sample_worker(slot), now);
    if (is_stopped(slot, now)) {
      host_.note(Event::worker_stopped, fmt::format("worker {} has stopped", slot));
      return true;
    }
    if (is_blocked(slot, now)) {
      host_.note(Event::worker_blocked,
                 fmt::format("worker {} is blocked outside any callback", slot));
      return true;
    }
  }
  const std::size_t busy =
      std::ranges::count_if(workers_, [](auto& one) { return !!one.last.callback; });
  busy_ += Seconds(now - std::exchange(sampled_at_, now)) * std::min(busy, usable_cores_) /
           usable_cores_;
  return false;
}

void WorkerWatch::observe(Watched& worker, const WorkerSample& sample, Time now) {
  const WorkerSample before = std::exchange(worker.last, sample);
  if (sample.beats != before.beats) worker.beat_at = now;
  if (sample.loop_turns != before.loop_turns || sample.callback) {
    worker.active_at = now;
    worker.ticks_early_in_turn.reset();
  }
  if (sample.callback == before.callback) return;
  const Duration took = now - std::exchange(worker.callback_since, now);
  if (!before.callback || took < Timeouts::long_callback) return;
  Duration& longest = longest_finished_[before.callback->site.step];
  longest = std::max(longest, took);
  last_finished_ = took;
  last_finished_at_ = now;
}

// A worker whose beats have ceased without a signal is given longer. It may be in a frozen control
// group, but it may also just be swapping.
bool WorkerWatch::is_stopped(std::uint16_t slot, Time now) {
  Watched& worker = workers_[slot];
  if (now - worker.beat_at < timeouts_.failure) return false;
  const State state = host_.ask_kernel(slot).beating_thread;
  if (state == State::runnable) worker.beat_at = now;  // It is only waiting for a core.
  return state == State::stopped || now - worker.beat_at > timeouts_.blocked_worker();
}

// Nothing else would notice a worker that waits outside any callback, as for a lock that it
// inherited through fork(): it still beats, and its connections stay open. But one turn of its loop
// can also be long, as when it spills much state or is starved. So one that runs is given as much
// processor time, and twice that after each such verdict, in case its turns are really so long.
bool WorkerWatch::is_blocked(std::uint16_t slot, Time now) {
  Watched& worker = workers_[slot];
  if (now - std::max(worker.active_at, worker.asked_at) >= Timeouts::long_callback) {
    worker.asked_at = now;
    const KernelSample kernel = host_.ask_kernel(slot);
    const bool has_run =
        std::exchange(worker.clock_ticks, kernel.main_clock_ticks) != kernel.main_clock_ticks;
    if (has_run || kernel.main_thread == State::runnable) worker.active_at = now;
    if (!worker.ticks_early_in_turn || kernel.main_clock_ticks < *worker.ticks_early_in_turn)
      worker.ticks_early_in_turn = kernel.main_clock_ticks;
    constexpr Duration clock_tick = 10ms;
    if (clock_tick * (kernel.main_clock_ticks - *worker.ticks_early_in_turn) >
        back_off(timeouts_.blocked_worker(), spinners_)) {
      ++spinners_;
      return true;
    }
  }
  return now - worker.active_at > timeouts_.blocked_worker();
}

CallbackTimes WorkerWatch::times(Time now) const {
  const auto seconds = [](Duration time) { return std::chrono::duration<float>(time).count(); };
  CallbackTimes times{.busy_seconds = busy_.count()};
  if (now - last_finished_at_ < Timeouts::min_hang) times.recent_seconds = seconds(last_finished_);
  for (const auto& [step, time] : longest_finished_) times.finished_seconds[step] = seconds(time);
  for (const Watched& worker : workers_) {
    if (!worker.last.callback || now - worker.callback_since < Timeouts::long_callback) continue;
    const float so_far = seconds(now - worker.callback_since);
    if (!times.running || so_far > times.running->seconds)
      times.running = {worker.last.callback->site, so_far};
  }
  return times;
}

}  // namespace bw
