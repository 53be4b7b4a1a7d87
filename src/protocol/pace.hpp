#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>

namespace bw {

using Duration = std::chrono::nanoseconds;
using Time = std::chrono::nanoseconds;          // on one process's steady clock
using Seconds = std::chrono::duration<double>;  // for estimates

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

// `--commit auto` commits this often if it can afford to, and begins a checkpoint this often
// whatever it costs. It asks at least `checkpoint_lead` before the first of these is over.
inline constexpr Duration checkpoint_interval = 1min;
inline constexpr Duration max_checkpoint_interval = 10min;
inline constexpr Duration checkpoint_lead = 5s;
// A checkpoint is taken inside a window once this long has passed without one between windows.
inline constexpr Duration max_wait_for_window = 45s;
// In a loop whose callbacks take this long, a worker keeps its blocks in step. Otherwise some would
// run many rounds ahead, and a checkpoint would have to wait for the rest to catch up.
inline constexpr Duration slow_callback = 250ms;
// What even an empty checkpoint is taken to cost.
inline constexpr Duration min_checkpoint_cost = 20ms;
inline constexpr Duration checkpoint_cost_per_machine = 1ms;

// A callback that has run this long is shown in status. One that also takes far longer than its
// peers is announced a little later, and its block is run elsewhere after `min_hang` at the
// soonest.
inline constexpr Duration long_callback = 2s;
inline constexpr Duration announce_callback_after = 10s;
inline constexpr Duration min_hang = 30s;

// A machine's first quarantine is several times as long as its failure takes to repair.
inline constexpr Duration quarantine_after_losses = 10s;
inline constexpr Duration quarantine_after_error = 30s;
inline constexpr Duration quarantine_after_hang = 10 * min_hang;
inline constexpr Duration max_quarantine = 2h;
inline constexpr Duration failures_remembered = 10min;  // after the last one, or the release
inline constexpr Duration first_probation = 1s;         // see probation() in quarantine.hpp
inline constexpr Duration max_probation = 1min;

inline constexpr Duration tolerable_lag = 350ms;
inline constexpr Duration longest_lag = 20s;

// A connection breaks if the peer's kernel answers none of its packets for this long. For control
// messages between nodes, the timeout of an open connection is `silence`.
inline constexpr Duration node_connect_timeout = 1250ms;
inline constexpr Duration worker_connect_timeout = 3500ms;
inline constexpr Duration unacknowledged_timeout = 3s;
// A handshake that is not answered is begun again, and the next is given twice as long.
inline constexpr Duration min_handshake_timeout = 2s;
inline constexpr Duration max_handshake_timeout = 16s;
// After failing to accept or make a connection for a reason that may pass.
inline constexpr Duration accept_retry = 50ms;
// How often a receiver probes an idle connection, to clear away those from dead machines.
inline constexpr std::chrono::seconds keep_alive_of_receiver = 60s;

// Work that machines share before a job begins (bw::share_work). Another machine takes over a part
// that has not been published in this time.
inline constexpr Duration shared_work_takeover = 3s;
// An older result may be from before the files were changed, and is not used.
inline constexpr Duration shared_work_max_age = 60s;
// How often a machine that waits asks the ledger: at first, and in the end.
inline constexpr Duration shared_work_min_poll = 10ms;
inline constexpr Duration shared_work_max_poll = 250ms;

}  // namespace pace

// What is known of full links: on one machine, or the worst of the whole job. Heartbeats queue
// there behind bulk traffic, so every wait for another machine grows with the lag.
struct Crowding {
  std::uint32_t lag_ms = 0;  // how long the packets that do arrive take; 0 while that is tolerable
  bool backed_up = false;    // bulk traffic is moving, but slower than it is sent

  Duration lag() const { return std::chrono::milliseconds(lag_ms); }

  // `pace::silence` grows by twice the lag that is not tolerable, and other waits in proportion.
  Duration stretched(Duration wait) const {
    using namespace pace;
    const Duration excess = std::clamp(lag(), tolerable_lag, longest_lag) - tolerable_lag;
    return wait + wait * (2 * excess / 1ms) / (silence / 1ms);
  }

  friend bool operator==(const Crowding&, const Crowding&) = default;
};

inline Crowding worse(const Crowding& a, const Crowding& b) {
  return {std::max(a.lag_ms, b.lag_ms), a.backed_up || b.backed_up};
}

}  // namespace bw
