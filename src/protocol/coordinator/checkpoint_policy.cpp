#include "protocol/coordinator/checkpoint_policy.hpp"

#include <cmath>

namespace bw {
namespace {

// Checkpoints normally take no more than the first of these shares of the run time. They may take
// up to the second if that is what it costs to have one every minute.
constexpr double usual_share_of_run = 0.02;
constexpr double max_share_of_run = 0.1;

// A smaller checkpoint says nothing about the cost of a byte. It spends its time waiting for disks
// and round trips, while the blocks run on.
constexpr std::uint64_t min_bytes_to_time = 4 << 20;
constexpr double best_bytes_per_second = 200e6;

// Latency varies with how far apart the blocks happen to be, so a long one is forgotten slowly.
constexpr double latency_decay = 0.9;

// The mean time between failures is taken over the last this many, so that old ones cease to count.
constexpr std::size_t failures_remembered = 4;

Seconds cost_at(CheckpointPolicy::Size size, double seconds_per_byte) {
  return Timeouts::commit_cost(size.machines) +
         Seconds(seconds_per_byte * static_cast<double>(size.bytes));
}

}  // namespace

CheckpointPolicy::CheckpointPolicy(CheckpointHistory history, double guessed_bytes_per_second)
    : history_(std::move(history)), guessed_seconds_per_byte_(1 / guessed_bytes_per_second) {}

void CheckpointPolicy::on_running(Seconds elapsed) {
  history_.run_time += elapsed;
  history_.since_commit += elapsed;
  history_.unsaved += elapsed;
}

void CheckpointPolicy::on_failure() {
  std::vector<Seconds>& failures = history_.failures;
  failures.push_back(history_.run_time);
  if (failures.size() > failures_remembered + 1) failures.erase(failures.begin());
  ++history_.failures_since_commit;
}

// `since_commit` is not reset, so the work that was thrown away counts toward the next checkpoint.
void CheckpointPolicy::on_rollback() { history_.unsaved = {}; }

void CheckpointPolicy::on_commit(const Timing& timing) {
  history_.since_commit = {};
  history_.unsaved = timing.age;
  history_.latency = std::max(timing.latency, history_.latency * latency_decay);
  history_.failures_since_commit = 0;
  if (timing.bytes < min_bytes_to_time) return;

  // The job was still running until the last block was saved, so only the making of the second
  // replica is timed. Writing the first is assumed to have taken as long.
  std::vector<double>& timings = history_.seconds_per_byte;
  timings.push_back(2 * timing.replication.count() / static_cast<double>(timing.bytes));
  if (timings.size() > 2) timings.erase(timings.begin());
}

bool CheckpointPolicy::is_due(Size size, std::uint64_t unsaved_rounds) const {
  const std::optional<Seconds> under_failures = interval_under_failures(size);
  if (under_failures && history_.unsaved >= *under_failures) return true;
  const Seconds round_time = history_.unsaved / std::max<std::uint64_t>(unsaved_rounds, 1);
  const Seconds interval = routine_interval(size, round_time);
  // Just after a rollback there is too little work to save, however much time has passed.
  return history_.since_commit >= interval &&
         history_.unsaved >= std::min(cost_at_best(size), interval);
}

bool CheckpointPolicy::is_due_between_windows(Size size) const {
  return history_.since_commit >= affordable_interval(size) || is_due(size, UINT64_MAX);
}

bool CheckpointPolicy::is_due_for_log(Size size) const {
  return history_.unsaved >= std::max<Seconds>(affordable_interval(size), Timeouts::worth_a_replay);
}

// A failure drops the checkpoint at the end of its window. If failures keep coming and windows are
// long, the next one may drop the next, so the job cannot afford to wait for it. Nor does it wait
// so long that a checkpoint inside the window could no longer be committed on time.
bool CheckpointPolicy::may_await_window(Size size) const {
  const std::optional<Seconds> interval = interval_under_failures(size);
  if (interval && history_.failures_since_commit > 0 && history_.unsaved >= 2 * *interval)
    return false;
  return history_.since_commit < Timeouts::checkpoint_interval * 3 / 4 &&
         history_.failures_since_commit < 3;
}

// The better of the last two timings counts, so that one stall does not delay the next checkpoint
// for long.
Seconds CheckpointPolicy::cost(Size size) const {
  const std::vector<double>& timings = history_.seconds_per_byte;
  return cost_at(size, timings.empty() ? guessed_seconds_per_byte_ : std::ranges::min(timings));
}

// A pessimistic guess must not keep the job from the one checkpoint that would show the real cost.
Seconds CheckpointPolicy::cost_at_best(Size size) const {
  if (!history_.seconds_per_byte.empty() || size.bytes < min_bytes_to_time) return cost(size);
  return std::min(cost(size), cost_at(size, 1 / best_bytes_per_second));
}

Seconds CheckpointPolicy::affordable_interval(Size size) const {
  return cost_at_best(size) * (1 / max_share_of_run - 1);
}

// The time from one commit to asking for the next checkpoint.
Seconds CheckpointPolicy::routine_interval(Size size, Seconds round_time) const {
  const Seconds cheap = cost(size) / usual_share_of_run;
  // A checkpoint is asked for early enough to be committed within the minute. The slowest block has
  // to finish its round and catch up with the furthest, and only then does the saving begin.
  const Seconds latency = std::max(history_.latency, 2 * round_time + cost_at_best(size));
  const Seconds lead = Timeouts::checkpoint_interval / 12 + latency;
  const Seconds timely =
      std::max<Seconds>(Timeouts::checkpoint_interval - lead, affordable_interval(size));
  // Any checkpoint is committed a round after it is asked for, at the soonest.
  const Seconds otherwise = std::min<Seconds>(cheap, 10 * Timeouts::checkpoint_interval);
  return std::min(timely, otherwise - std::min(round_time, otherwise / 20));
}

// Young's optimal interval for the rate of failures that has been seen. A single failure gives no
// rate.
std::optional<Seconds> CheckpointPolicy::interval_under_failures(Size size) const {
  const std::vector<Seconds>& failures = history_.failures;
  if (failures.size() < 2) return std::nullopt;
  const Seconds since = failures.size() > failures_remembered ? failures.front() : Seconds();
  const Seconds between_failures =
      (history_.run_time - since) / std::min(failures.size(), failures_remembered);
  const Seconds optimum(std::sqrt(2 * cost_at_best(size).count() * between_failures.count()));
  if (history_.failures_since_commit < 3) return optimum;

  // Each failure since the last commit halves the wait, until a checkpoint fits between two
  // failures.
  return std::min(optimum, between_failures) / std::exp2(history_.failures_since_commit - 2);
}

}  // namespace bw
