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
inline constexpr Duration status_interval = 100ms;
inline constexpr Duration default_failure_timeout = 1500ms;  // see Timeouts
inline constexpr Duration disk_timeout =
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

// While one turn of a worker's loop lasts, its node asks the kernel this often what it is doing.
inline constexpr Duration long_worker_turn = 1s;

// A machine's first quarantine is several times as long as its failure takes to repair.
inline constexpr Duration quarantine_after_losses = 10s;
inline constexpr Duration quarantine_after_error = 30s;
inline constexpr Duration quarantine_after_hang = 10 * min_hang;
inline constexpr Duration max_quarantine = 2h;
inline constexpr Duration failures_remembered = 10min;  // after the last one, or the release
inline constexpr Duration first_probation = 1s;         // see probation() in quarantine.hpp
inline constexpr Duration max_probation = 1min;

// A machine that was evicted for a broken link or a full disk is avoided for this long at first.
inline constexpr Duration first_avoidance = 5s;

// A replica of the output asks again for a machine's list of pieces after this long.
inline constexpr Duration piece_list_timeout = 1s;
// If the machine that writes the output files gets no further for this long, another begins to.
inline constexpr Duration output_stall_timeout = 10s;

// How long a lock is waited for, in case its holder has just been killed.
inline constexpr Duration killed_process_exits = 1s;
// Where a file system has no locks, a holder on another machine loses its directory once it has not
// renewed its lease for this long. A resume may wait for two leases before its node starts.
inline constexpr Duration lease_expiry = 4s;

// An uneven load counts once it has lasted this long, since first iterations touch fresh pages.
// That strikes all machines alike, so one that is slow as a whole is believed sooner. Once it has
// no blocks left to be timed by, it is tried again after `slowness_remembered`.
inline constexpr Duration imbalance_lasts = 2s;
inline constexpr Duration slowness_lasts = 200ms;
inline constexpr Duration slowness_remembered = 1min;
// What even the replay of an idle machine's blocks is taken to cost, for the new epoch and its
// connections. A starved machine is evicted only once it has lost that much time.
inline constexpr Duration min_replay_cost = 300ms;
inline constexpr Duration replay_cost_per_machine = 1ms;
// One pause of a machine counts as starvation for this long at most, so it evicts nobody.
inline constexpr Duration max_stall_counted = 300ms;
// A worker that a signal has kept from running for this long is stopped, and not merely throttled.
inline constexpr Duration max_throttled_stop = 150ms;

// What a store has refused is written again after the first of these. While the job is paused for
// it, the wait grows to the second. Status stops saying so once no store has failed for the third.
inline constexpr Duration min_store_retry = 2s;
inline constexpr Duration max_store_retry = 30s;
inline constexpr Duration store_pause_ends_after = 10s;

inline constexpr Duration tolerable_lag = 350ms;
inline constexpr Duration longest_lag = 20s;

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

// How often a worker reads its use of memory: at its machine's limit, far from it, and while idle.
inline constexpr Duration min_memory_reading = 100us;
inline constexpr Duration max_memory_reading = 25ms;
inline constexpr Duration idle_memory_reading = 250ms;
// A worker whose disk takes no more spilled states waits, and tries again this often. It reports
// that once it has lasted, so that machines whose disks fill together are not evicted one by one.
inline constexpr Duration spill_retry = 250ms;
inline constexpr Duration spill_failure_lasts = 1s;

// How long a launcher that cannot go on without the ledger waits after a read that got no answer.
inline constexpr Duration ledger_retry = 500ms;

}  // namespace pace

// The durations that follow from `--failure-timeout`.
struct Timeouts {
  // Below this, a tick and a coordinator status would be too large a part of it.
  static constexpr Duration min_failure = std::chrono::milliseconds(250);
  static constexpr Duration max_failure = std::chrono::minutes(10);

  Duration failure = pace::default_failure_timeout;  // a machine not heard for this long is dead

  // Or for this long, once its connection has broken.
  constexpr Duration after_break() const { return failure / 5; }
  // Reports also carry progress, so they do not become rarer with a longer timeout.
  constexpr Duration heartbeat() const {
    return std::min(failure, pace::default_failure_timeout) * 2 / 15;
  }

  // The rest do not shrink below their defaults, since TCP's retransmissions do not.
  // At the start, and after everything has stopped.
  constexpr Duration wait_for_members() const {
    return std::max<Duration>(std::chrono::seconds(10), failure);
  }
  // A worker that is outside any callback and shows no activity for this long is replaced.
  constexpr Duration blocked_worker() const {
    return std::max<Duration>(std::chrono::seconds(30), 2 * failure);
  }
  // A connection breaks if the peer's kernel answers none of its packets for this long.
  constexpr Duration node_connect() const { return scaled_ms(1250); }
  constexpr Duration worker_connect() const { return scaled_ms(3500); }
  constexpr Duration control_unacknowledged() const { return scaled_ms(1500); }
  constexpr Duration bulk_unacknowledged() const { return scaled_ms(3000); }
  // Connections for replicas that keep breaking for this long are a partition, unless there is such
  // a gap between two breaks.
  constexpr Duration outage_is_partition() const { return scaled_ms(3000); }
  constexpr Duration outage_gap() const { return scaled_ms(15000); }
  // When most machines fall silent at once, the fault is probably the coordinator's. This gives
  // them time to replace it before it evicts them.
  constexpr Duration grace_for_majority() const { return scaled_ms(2000); }

  constexpr bool are_ordered() const {
    return pace::tick < heartbeat() && heartbeat() < after_break() && 3 * heartbeat() < failure &&
           failure <= control_unacknowledged() && failure < grace_for_majority() &&
           bulk_unacknowledged() < outage_gap();
  }

 private:
  constexpr Duration scaled_ms(std::int64_t by_default) const {
    return std::max(failure, pace::default_failure_timeout) * by_default /
           (pace::default_failure_timeout / std::chrono::milliseconds(1));
  }
};
static_assert(Timeouts{Timeouts::min_failure}.are_ordered() && Timeouts().are_ordered() &&
              Timeouts{Timeouts::max_failure}.are_ordered());

// What is known of full links: on one machine, or the worst of the whole job. Heartbeats queue
// there behind bulk traffic, so every wait for another machine grows with the lag.
struct Congestion {
  std::uint32_t lag_ms = 0;  // how long the packets that do arrive take; 0 while that is tolerable
  bool backed_up = false;    // bulk traffic is moving, but slower than it is sent

  Duration lag() const { return std::chrono::milliseconds(lag_ms); }

  // The default failure timeout grows by twice the lag that is not tolerable, and other waits in
  // proportion.
  Duration scaled_for_congestion(Duration wait) const {
    using namespace pace;
    const Duration excess = std::clamp(lag(), tolerable_lag, longest_lag) - tolerable_lag;
    return wait + wait * (2 * excess / 1ms) / (default_failure_timeout / 1ms);
  }

  friend bool operator==(const Congestion&, const Congestion&) = default;
};

inline Congestion worse(const Congestion& a, const Congestion& b) {
  return {std::max(a.lag_ms, b.lag_ms), a.backed_up || b.backed_up};
}

}  // namespace bw
