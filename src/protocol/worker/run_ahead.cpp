#include "protocol/worker/run_ahead.hpp"

#include <bit>

namespace bw {
namespace {

constexpr double decay_per_sample = 0.9;

}  // namespace

void RunAhead::take_sample(Round round) {
  const Duration time = std::exchange(unsampled_, {});
  since_commit_ += time;
  recent_time_ = recent_time_ * decay_per_sample + time;
  recent_turns_ =
      recent_turns_ * decay_per_sample + static_cast<double>(std::exchange(unsampled_turns_, 0));
  // Nothing is kept beyond the bound, since a worker that is not held to it may never be told more.
  if (round <= last_free_round() || time_ahead_ >= 2 * env_.settings.timeouts.run_ahead()) return;
  ahead_.push_back({round, time});
  time_ahead_ += time;
}

bool RunAhead::on_slowest(Round round) {
  slowest_ = round;
  std::erase_if(ahead_, [&](const Sample& one) { return one.round <= last_free_round(); });
  time_ahead_ = {};
  for (const Sample& one : ahead_) time_ahead_ += one.time;
  return std::exchange(has_refused_, false);
}

void RunAhead::on_restart() {
  since_commit_ = {};
  ahead_.clear();
  time_ahead_ = {};
}

bool RunAhead::may_begin(Round round) {
  if (time_ahead_ < env_.settings.timeouts.run_ahead() || round <= last_free_round()) return true;
  has_refused_ = true;
  return false;
}

std::uint64_t RunAhead::band(std::size_t blocks) const {
  if (recent_turns_ == 0) return max_band;
  const Seconds turn = recent_time_ / recent_turns_;
  if (turn >= Timeouts::uncached_turn) return 1;
  // Half of the bound is left for the news of the slowest block to arrive.
  const double rounds =
      env_.settings.timeouts.run_ahead() / 2 / (turn * static_cast<double>(blocks));
  return std::bit_floor(static_cast<std::uint64_t>(std::clamp<double>(rounds, 1, max_band)));
}

}  // namespace bw
