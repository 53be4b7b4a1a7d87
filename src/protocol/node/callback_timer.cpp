#include "protocol/node/callback_timer.hpp"

namespace bw {

void CallbackTimer::observe(std::uint16_t slot, std::optional<CallbackMark> mark, Time now) {
  std::optional<Running>& running = running_.at(slot);
  if (running && running->mark == mark) return;
  if (running && now - running->since >= Timeouts::long_callback) {
    Duration& longest = longest_finished_[running->mark.site.step];
    last_finished_ = now - running->since;
    last_finished_at_ = now;
    longest = std::max(longest, last_finished_);
  }
  running = mark ? std::optional(Running{*mark, now}) : std::nullopt;
}

CallbackTimes CallbackTimer::times(Time now) const {
  const auto seconds = [](Duration time) { return std::chrono::duration<float>(time).count(); };
  CallbackTimes times;
  if (now - last_finished_at_ < Timeouts::min_hang) times.recent_seconds = seconds(last_finished_);
  for (const auto& [step, time] : longest_finished_) times.finished_seconds[step] = seconds(time);
  for (const std::optional<Running>& running : running_) {
    if (!running || now - running->since < Timeouts::long_callback) continue;
    const float so_far = seconds(now - running->since);
    if (!times.running || so_far > times.running->seconds)
      times.running = {running->mark.site, so_far};
  }
  return times;
}

}  // namespace bw
