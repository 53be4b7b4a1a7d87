#pragma once

#include <algorithm>
#include <blockwork/options.hpp>

#include "protocol/messages.hpp"

namespace bw {

// The same on every machine of a job.
struct Settings {
  Hash fingerprint;
  std::uint32_t machines = 1;      // how many to wait for before starting
  Schedule schedule;               // for every merge; empty for auto
  std::uint32_t commit_every = 0;  // in rounds; 0 for auto
  Recovery recovery = Recovery::replay;

  // The most that a worker spends on keeping letters for replay. Beyond it, recovery is by
  // rollback.
  std::uint64_t log_budget_bytes = std::uint64_t{256} << 20;
  std::uint64_t chunk_bytes = hand_back_chunk_bytes;
  // A node fetches no more saved states for a worker that has this much still to take.
  std::uint64_t restore_window_bytes = std::uint64_t{64} << 20;
  // The end of a round that took a worker this long is reported before the next callback begins.
  Duration slow_round = std::chrono::milliseconds(40);
  // How fast a machine is taken to save its state, until a commit has been timed.
  double save_bytes_per_second = 40e6;
  // How many nodes each passes a new record on to.
  std::uint32_t relay_width = 16;
};

// The protocol's pace. None of these bears on safety.
namespace pace {
using namespace std::chrono_literals;

inline constexpr Duration tick = 25ms;  // between calls of Node::tick
inline constexpr Duration heartbeat = 200ms;
inline constexpr Duration pulse = 100ms;
inline constexpr Duration silence = 1500ms;             // a machine not heard for this long is dead
inline constexpr Duration silence_after_break = 300ms;  // or this long, once its connection broke
inline constexpr Duration wait_for_members = 10s;  // at the start, and after everything stopped
inline constexpr Duration disk_silence =
    30s;  // a disk that answers nothing for this long has failed
inline constexpr Duration longest_without_commit = 10min;

// On a crowded link, heartbeats queue behind bulk traffic. So every wait for another machine grows
// in step with the lag, which is measured on packets that do arrive.
inline constexpr Duration tolerable_lag = 350ms;
inline constexpr Duration longest_lag = 20s;

// `silence` grows by twice the lag that is not tolerable, and other waits in proportion.
constexpr Duration stretched(Duration wait, Duration lag) {
  const Duration excess = std::clamp(lag, tolerable_lag, longest_lag) - tolerable_lag;
  return wait + wait * (2 * excess / 1ms) / (silence / 1ms);
}

}  // namespace pace
}  // namespace bw
