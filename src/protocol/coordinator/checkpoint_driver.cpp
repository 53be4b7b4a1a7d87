#include "protocol/coordinator/checkpoint_driver.hpp"

#include "core/require.hpp"

namespace bw {

CheckpointDriver::CheckpointDriver(Time now, CheckpointPolicy policy)
    : now_(now), policy_(std::move(policy)) {}

void CheckpointDriver::advance_clock(Time now, bool is_running) {
  const Duration elapsed = now - std::exchange(now_, now);
  if (is_running) policy_.on_running(elapsed);
}

void CheckpointDriver::on_record(const Record& before, const Record& after) {
  if (!before.view || before.generation == after.generation) return;
  if (before.counters.commits != after.counters.commits) policy_.on_commit(timing());
  if (before.counters.recoveries != after.counters.recoveries) policy_.on_failure();
  if (before.view->rolled_back != after.view->rolled_back) policy_.on_rollback();
  checkpoint_ = {};
  open_.reset();
}

void CheckpointDriver::consider(const Situation& situation, const Progress& total) {
  BW_REQUIRE(!open_);
  const bool between_windows = situation.has_windows && !is_wanted_inside_window(situation, total);
  if (!situation.can_save) {
    checkpoint_ = {.stage = Checkpoint::Stage::never};
  } else if (situation.to_move || is_wanted(situation, total, between_windows)) {
    checkpoint_ = {.stage = Checkpoint::Stage::asking,
                   .hold = situation.to_move,
                   .urgent = situation.urgent,
                   .between_windows = between_windows};
    open_ = Open{now_};
  } else {
    checkpoint_ = {};
  }
}

bool CheckpointDriver::is_wanted(const Situation& situation, const Progress& total,
                                 bool between_windows) const {
  if (total.finished) return false;
  if (situation.required || situation.urgent) return true;
  if (total.recovering || total.slowest <= situation.committed) return false;
  if (situation.at_risk) return true;
  const CheckpointPolicy::Size size = expected_size(situation.size, between_windows);
  return between_windows ? policy_.is_due_between_windows(size)
                         : policy_.is_due(size, total.slowest->value - situation.committed.value);
}

bool CheckpointDriver::is_wanted_inside_window(const Situation& situation,
                                               const Progress& total) const {
  const bool cannot_wait = situation.required || situation.urgent || !policy_.may_await_window();
  return cannot_wait && is_wanted(situation, total, false);
}

bool CheckpointDriver::is_overtaken(const Situation& situation, const Progress& total) const {
  BW_REQUIRE(checkpoint_.stage == Checkpoint::Stage::saving);
  return checkpoint_.between_windows && !total.window_end &&
         is_wanted_inside_window(situation, total);
}

CheckpointPolicy::Size CheckpointDriver::expected_size(CheckpointPolicy::Size present,
                                                       bool between_windows) const {
  return {between_windows ? bytes_between_windows_ : present.bytes, present.machines};
}

void CheckpointDriver::on_answers(Round furthest) {
  BW_REQUIRE(checkpoint_.stage == Checkpoint::Stage::asking);
  checkpoint_.stage = Checkpoint::Stage::saving;
  checkpoint_.round = furthest;
}

void CheckpointDriver::on_progress(const Progress& total,
                                   std::optional<std::uint64_t> saved_bytes) {
  BW_REQUIRE(checkpoint_.stage == Checkpoint::Stage::saving);
  BW_REQUIRE(!total.window_end ||
             (checkpoint_.between_windows && total.window_end >= checkpoint_.round));
  checkpoint_.round = total.window_end.value_or(checkpoint_.round);
  const bool is_round_known = total.window_end || !checkpoint_.between_windows;
  if (!open_->reached_at &&
      (saved_bytes || (is_round_known && total.slowest >= checkpoint_.round))) {
    open_->reached_at = now_;
  }
  if (!open_->saved_at && saved_bytes) {
    open_->saved_at = now_;
    open_->saved_bytes = *saved_bytes;
    if (checkpoint_.between_windows) bytes_between_windows_ = *saved_bytes;
  }
}

// Nothing is known of a commit that another coordinator made.
CheckpointPolicy::Timing CheckpointDriver::timing() const {
  if (!open_ || !open_->saved_at) return {};
  return {.bytes = open_->saved_bytes,
          .latency = now_ - open_->asked_at,
          .age = now_ - *open_->reached_at,
          .replication = now_ - *open_->saved_at};
}

}  // namespace bw
