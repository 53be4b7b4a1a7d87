#include "protocol/coordinator/checkpoint_driver.hpp"

#include "base/require.hpp"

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
  state_ = Idle();
}

void CheckpointDriver::consider(const Situation& situation, const Progress& total) {
  BW_REQUIRE(!is_open());
  const bool between_windows = situation.has_windows && !is_wanted_inside_window(situation, total);
  if (!situation.can_save) {
    state_ = Disabled();
  } else if (situation.to_move || is_wanted(situation, total, between_windows)) {
    const Checkpoint question{.stage = Checkpoint::Stage::asking,
                              .hold = situation.to_move,
                              .urgent = situation.urgent,
                              .between_windows = between_windows};
    state_ = Asking{{question, now_}};
  } else {
    state_ = Idle();
  }
}

bool CheckpointDriver::is_wanted(const Situation& situation, const Progress& total,
                                 bool between_windows) const {
  if (total.finished) return false;
  if (situation.required || situation.urgent) return true;
  // A replay is no reason to wait. The survivors go on meanwhile, so a checkpoint that was asked
  // for only afterwards would be further off.
  if (total.slowest <= situation.committed) return false;
  if (situation.at_risk) return true;
  const CheckpointPolicy::Size size = expected_size(situation.size, between_windows);
  if (total.is_log_filling && policy_.is_due_for_log(size)) return true;
  return between_windows ? policy_.is_due_between_windows(size)
                         : policy_.is_due(size, total.slowest->value - situation.committed.value);
}

bool CheckpointDriver::is_wanted_inside_window(const Situation& situation,
                                               const Progress& total) const {
  const bool cannot_wait =
      situation.required || situation.urgent || !policy_.may_await_window(situation.size);
  return cannot_wait && is_wanted(situation, total, false);
}

bool CheckpointDriver::is_overtaken(const Situation& situation, const Progress& total) const {
  BW_REQUIRE(checkpoint().stage == Checkpoint::Stage::saving);
  return checkpoint().between_windows && !total.window_end &&
         is_wanted_inside_window(situation, total);
}

CheckpointPolicy::Size CheckpointDriver::expected_size(CheckpointPolicy::Size present,
                                                       bool between_windows) const {
  return {between_windows ? bytes_between_windows_ : present.bytes, present.machines};
}

void CheckpointDriver::on_answers(Round furthest) {
  BW_REQUIRE(std::holds_alternative<Asking>(state_));
  Open announcement = *open();
  announcement.checkpoint.stage = Checkpoint::Stage::saving;
  announcement.checkpoint.round = furthest;
  state_ = Saving{announcement};
}

void CheckpointDriver::on_progress(const Progress& total,
                                   std::optional<std::uint64_t> saved_bytes) {
  Checkpoint& checkpoint = announced().checkpoint;
  BW_REQUIRE(!total.window_end ||
             (checkpoint.between_windows && total.window_end >= checkpoint.round));
  checkpoint.round = total.window_end.value_or(checkpoint.round);

  Saving* saving = std::get_if<Saving>(&state_);
  if (saving == nullptr) return;
  const bool is_round_known = total.window_end || !checkpoint.between_windows;
  if (!saving->reached_at && (saved_bytes || (is_round_known && total.slowest >= checkpoint.round)))
    saving->reached_at = now_;
  if (!saved_bytes) return;
  if (checkpoint.between_windows) bytes_between_windows_ = *saved_bytes;
  state_ = Replicating{announced(), *saving->reached_at, now_, *saved_bytes};
}

void CheckpointDriver::hurry() { announced().checkpoint.urgent = true; }

Checkpoint CheckpointDriver::checkpoint() const {
  if (std::holds_alternative<Disabled>(state_)) return {.stage = Checkpoint::Stage::never};
  return is_open() ? open()->checkpoint : Checkpoint();
}

const CheckpointDriver::Open* CheckpointDriver::open() const {
  if (const auto* asking = std::get_if<Asking>(&state_)) return asking;
  if (const auto* saving = std::get_if<Saving>(&state_)) return saving;
  return std::get_if<Replicating>(&state_);
}

CheckpointDriver::Open& CheckpointDriver::announced() {
  if (auto* saving = std::get_if<Saving>(&state_)) return *saving;
  BW_REQUIRE(std::holds_alternative<Replicating>(state_));
  return std::get<Replicating>(state_);
}

// Nothing is known of a commit that another coordinator made.
CheckpointPolicy::Timing CheckpointDriver::timing() const {
  const auto* last = std::get_if<Replicating>(&state_);
  if (last == nullptr) return {};
  return {.bytes = last->saved_bytes,
          .latency = now_ - last->asked_at,
          .age = now_ - last->reached_at,
          .replication = now_ - last->saved_at};
}

}  // namespace bw
