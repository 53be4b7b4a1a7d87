#include "protocol/node/speed_check.hpp"

namespace bw {
namespace {

// The best of these counts, since one may meet a slow peer or a busy moment.
constexpr int probes_in_a_trial = 3;
constexpr std::uint32_t max_doublings_of_rest = 2;

}  // namespace

void SpeedCheck::tick(std::uint64_t new_bytes, bool is_busy) {
  bytes_ += new_bytes;
  report_.asks_for_trial = context_.now < asks_until_;
  if (probes_left_ > 0) {
    if (bytes_ == 0 && device_.may_start_late) restart_clock();
    if (bytes_ >= probe_bytes || context_.now - probed_at_ >= Timeouts::speed_probe) end_probe();
  } else if (!is_busy || context_.now < rests_until_) {
    restart_clock();
  } else if (context_.now - since_ >= device_.min_busy) {
    if (speed() >= adequate_bytes_per_second) return restart_clock();
    rests_until_ =
        context_.now + back_off(Timeouts::speed_trial, std::min(checks_++, max_doublings_of_rest));
    best_speed_ = 0;
    probes_left_ = 1;
    begin_probe();
  }
}

void SpeedCheck::on_trial(std::uint64_t trial) {
  if (trial == 0 || trial == trial_) return;
  if (probes_left_ > 0 && trial_ == report_.trial) ask_for_trial();  // It was about to, perhaps.
  trial_ = trial;
  best_speed_ = 0;
  probes_left_ = probes_in_a_trial;
  begin_probe();
}

void SpeedCheck::on_probed(std::uint64_t serial) {
  if (probes_left_ == 0 || serial != serial_) return;
  bytes_ = std::max<std::uint64_t>(bytes_, probe_bytes);
  end_probe();
}

void SpeedCheck::restart_clock() {
  since_ = context_.now;
  bytes_ = 0;
}

void SpeedCheck::begin_probe() {
  restart_clock();
  probed_at_ = context_.now;
  device_.probe(++serial_);
}

void SpeedCheck::end_probe() {
  best_speed_ = std::max(best_speed_, speed());
  if (--probes_left_ > 0 && best_speed_ < adequate_bytes_per_second * min_speed_ratio)
    return begin_probe();
  probes_left_ = 0;
  restart_clock();
  if (std::exchange(report_.trial, trial_) != trial_) {
    report_.bytes_per_second = best_speed_;
  } else if (best_speed_ < adequate_bytes_per_second) {
    ask_for_trial();
  }
}

// It asks for less time than a trial lasts, or it would bring about a second.
void SpeedCheck::ask_for_trial() {
  asks_until_ = context_.now + Timeouts::speed_trial * 4 / 5;
  report_.asks_for_trial = true;
}

float SpeedCheck::speed() const {
  const Seconds elapsed = std::max<Duration>(context_.now - since_, 1ms);
  return static_cast<float>(static_cast<double>(bytes_) / elapsed.count());
}

}  // namespace bw
