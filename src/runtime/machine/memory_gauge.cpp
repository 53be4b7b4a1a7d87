#include "runtime/machine/memory_gauge.hpp"

#include <unistd.h>

#include <algorithm>
#include <numeric>

#include "base/arithmetic.hpp"
#include "base/threads.hpp"
#include "protocol/timeouts.hpp"
#include "runtime/descendants.hpp"

namespace bw {
namespace {

// Workers begin to free memory at these fractions of the limit. The rest is a margin for what grows
// between two readings. Workers that use more than the average begin first, so that all keep about
// the same amount.
constexpr double full_for_large_workers = 0.86;
constexpr double full_for_all = 0.9;
// A worker frees this fraction of its share beyond what it must, so that it need not do so often.
constexpr std::uint64_t batches_in_share = 64;
// An upper bound on how fast a process can get new pages.
constexpr double max_growth_bytes_per_second = 10e9;

// Walking a process's pages takes at most this fraction of the time. Far from the limit, that is
// for all the workers that share a core together.
constexpr int rest_per_walk = 300;
constexpr int rest_per_walk_near_limit = 40;

}  // namespace

MachineMemory::MachineMemory(std::uint64_t limit_bytes, std::size_t workers)
    : claims_(workers + 1) {
  totals_[0].limit_bytes = limit_bytes;
}

std::uint64_t MachineMemory::claimed_bytes() const {
  return std::accumulate(claims_.all().begin(), claims_.all().end(), std::uint64_t{0});
}

// The limit falls by at most three quarters at once, since another program may have taken the
// memory for only a moment.
void MachineMemory::lower_limit() const {
  const std::uint64_t limit = limit_bytes();
  totals_[0].limit_bytes = std::max(std::min(claimed_bytes(), limit) / 4 * 3, limit / 4);
}

void MachineMemory::forget_workers() const {
  for (std::size_t slot = 0; slot < workers(); ++slot) claim(slot, 0);
}

ProcessGauge::ProcessGauge(pid_t pid) : dir_("/proc/" + std::to_string(pid)) {}

ProcessGauge ProcessGauge::of_this_worker() {
  ProcessGauge gauge(getpid());
  gauge.counts_descendants_ = true;
  return gauge;
}

ProcessGauge::Reading ProcessGauge::read(const MachineMemory& machine) {
  const ResidentSize size = resident_size(dir_);
  const std::uint64_t processes = machine.workers() + 2;
  // The resident size is never too low, so it is good enough for a job that is far from its limit.
  if (size.bytes() * processes < machine.limit_bytes() / 4 && walked_at_ == Clock::time_point()) {
    return {size.bytes(), size.anonymous_bytes};
  }
  static const std::int64_t cores = usable_cores();
  const std::int64_t rest =
      machine.is_filling_up()
          ? rest_per_walk_near_limit
          : rest_per_walk * divide_up(static_cast<std::int64_t>(machine.workers()), cores);
  if (const Clock::time_point now = Clock::now(); now - walked_at_ > walk_time_ * rest) {
    const auto processor_time = thread_processor_time();
    proportional_bytes_ = proportional_size(dir_).value_or(size.bytes());
    for (const pid_t child : counts_descendants_ ? descendants() : std::vector<pid_t>())
      proportional_bytes_ += proportional_size("/proc/" + std::to_string(child)).value_or(0);
    walk_time_ = std::max<Clock::duration>(thread_processor_time() - processor_time, 100us);
    walked_at_ = now;
    at_walk_ = size;
  }
  // Shared pages are mostly the cache of chunks, which all the workers map.
  const auto growth = [](std::uint64_t now, std::uint64_t then) {
    return static_cast<std::int64_t>(now - then);
  };
  const std::int64_t bytes = static_cast<std::int64_t>(proportional_bytes_) +
                             growth(size.anonymous_bytes, at_walk_.anonymous_bytes) +
                             growth(size.shared_bytes, at_walk_.shared_bytes) /
                                 static_cast<std::int64_t>(machine.workers());
  return {static_cast<std::uint64_t>(std::max<std::int64_t>(bytes, 0)), size.anonymous_bytes};
}

WorkerGauge::WorkerGauge(const MachineMemory& machine, std::size_t slot, std::uint64_t turn_bytes)
    : machine_(machine),
      slot_(slot),
      process_(ProcessGauge::of_this_worker()),
      turn_bytes_(turn_bytes) {}

std::uint64_t WorkerGauge::bytes_to_free(std::uint64_t largest_state_bytes) {
  const Clock::time_point now = Clock::now();
  if (now < next_reading_) {
    before_turn_.reset();
    return bytes_to_free_;
  }
  const ProcessGauge::Reading reading = process_.read(machine_);
  if (before_turn_ && reading.anonymous_bytes > *before_turn_)
    turn_bytes_ = std::max(turn_bytes_, reading.anonymous_bytes - *before_turn_);
  before_turn_ = reading.anonymous_bytes;

  // Allow for the next turn to grow as much as the worst so far, and for the copy of a state that
  // spilling makes. A checkpoint puts another copy in the node.
  const std::uint64_t state_bytes = largest_state_bytes > 0 ? largest_state_bytes : turn_bytes_ / 2;
  const std::uint64_t claim = reading.bytes + std::max(turn_bytes_, state_bytes) + 2 * state_bytes;
  machine_.claim(slot_, claim);

  const std::uint64_t workers = machine_.workers();
  const bool is_large = claim >= machine_.claimed_by_workers() / workers;
  const double room_bytes = static_cast<double>(machine_.limit_bytes()) *
                                (is_large ? full_for_large_workers : full_for_all) -
                            static_cast<double>(machine_.claimed_bytes());
  const double own_room_bytes = room_bytes / static_cast<double>(workers);
  const Seconds time_to_fill(own_room_bytes / max_growth_bytes_per_second);
  next_reading_ = now + std::chrono::duration_cast<Clock::duration>(std::clamp<Seconds>(
                            time_to_fill, Timeouts::min_memory_reading, Timeouts::tick));
  bytes_to_free_ = room_bytes >= 0 ? 0
                                   : static_cast<std::uint64_t>(-own_room_bytes) +
                                         share_bytes() / batches_in_share;
  return bytes_to_free_;
}

bool WorkerGauge::has_room_for(std::uint64_t bytes) const {
  constexpr std::uint64_t small_buffers_in_share = 16;
  return !is_short() || bytes <= share_bytes() / small_buffers_in_share;
}

}  // namespace bw
