#pragma once

#include "protocol/context.hpp"

namespace bw {

// Times this machine's link or its disk. One that has long been busy and has moved few bytes may be
// slow, or may only have been given little. A probe tells which. All bytes that move meanwhile
// count, so a fast one that is fully loaded passes. See journal/slow-links.md.
class SpeedCheck {
 public:
  static constexpr std::uint32_t probe_bytes = 512 << 10;

  struct Device {
    Duration min_busy;
    bool may_start_late = false;  // the wait for a probe's first byte does not count
    std::function<void(std::uint64_t serial)> probe;
  };

  SpeedCheck(const NodeContext& context, Device device)
      : context_(context), device_(std::move(device)) {}

  void tick(std::uint64_t new_bytes, bool is_busy);
  void on_trial(std::uint64_t trial);
  void on_probed(std::uint64_t serial);

  const SpeedReport& report() const { return report_; }

 private:
  void restart_clock();
  void begin_probe();
  void end_probe();
  void ask_for_trial();
  float speed() const;

  const NodeContext& context_;
  Device device_;
  SpeedReport report_;
  Time asks_until_{};
  Time rests_until_{};
  std::uint32_t checks_ = 0;

  // The bytes since the probe began, or else since the device was last idle.
  Time since_{};
  std::uint64_t bytes_ = 0;

  int probes_left_ = 0;  // with the one that is under way
  std::uint64_t serial_ = 0;
  Time probed_at_{};
  std::uint64_t trial_ = 0;  // the last that it has begun
  float best_speed_ = 0;
};

}  // namespace bw
