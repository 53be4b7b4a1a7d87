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
  if (before.tally.commits != after.tally.commits) policy_.on_commit(timing());
  if (before.tally.recoveries != after.tally.recoveries) policy_.on_failure();
  if (before.view->rolled_back != after.view->rolled_back) policy_.on_rollback();
  cut_ = {};
  open_.reset();
}

void CheckpointDriver::consider(const Situation& situation, const Progress& total) {
  BW_REQUIRE(!open_);
  if (!situation.can_save) {
    cut_ = {.stage = Cut::Stage::never};
  } else if (situation.to_move || is_wanted(situation, total)) {
    cut_ = {.stage = Cut::Stage::asking, .hold = situation.to_move, .urgent = situation.urgent};
    open_ = Open{now_};
  } else {
    cut_ = {};
  }
}

bool CheckpointDriver::is_wanted(const Situation& situation, const Progress& total) const {
  if (total.finished) return false;
  if (situation.required || situation.urgent) return true;
  if (total.recovering || total.slowest <= situation.committed) return false;
  const std::uint64_t unsaved_rounds = total.slowest->value - situation.committed.value;
  return situation.at_risk || policy_.is_due(situation.size, unsaved_rounds);
}

void CheckpointDriver::on_answers(Round furthest) {
  BW_REQUIRE(cut_.stage == Cut::Stage::asking);
  cut_.stage = Cut::Stage::saving;
  cut_.round = furthest;
}

void CheckpointDriver::on_progress(const Progress& total,
                                   std::optional<std::uint64_t> saved_bytes) {
  BW_REQUIRE(cut_.stage == Cut::Stage::saving);
  if (!open_->reached_at && (saved_bytes || total.slowest >= cut_.round)) open_->reached_at = now_;
  if (!open_->saved_at && saved_bytes) {
    open_->saved_at = now_;
    open_->saved_bytes = *saved_bytes;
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
