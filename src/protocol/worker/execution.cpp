#include "protocol/worker/execution.hpp"

#include "base/require.hpp"

namespace bw {

void Execution::begin_sequence(const LocalBlock& block, const Bytes* plan_state) {
  BW_REQUIRE(!sequence);
  executor.guard(block, env_.committed(), [&] {
    sequence.emplace(env_.plan, env_.order, env_.schedules, env_.committed(),
                     plan_state != nullptr ? from_bytes<PlanState>(*plan_state)
                                           : PlanState{env_.first_cursor()});
  });
}

void Execution::forget_through(Round round) {
  replay.forget_through(round);
  broadcasts.forget_through(round);
  if (sequence) sequence->forget_marks_but(round + 1);
}

void Execution::rewind_sequence(const LocalBlock& block, Round slowest) {
  if (!sequence || is_halted()) return;
  executor.guard(block, env_.committed(), [&] {
    if (sequence->rewind_to(slowest, [this](Round round) { return broadcasts.find(round); }))
      return;
    replay.invalidate(Event::log_incomplete);
  });
}

bool Execution::is_log_filling() const {
  return env_.settings.recovery == Recovery::replay &&
         (!replay.covers(env_.committed()) || log_bytes_ > env_.settings.log_budget_bytes / 2);
}

void Execution::trim_history(Round slowest) {
  if (!sequence) return;
  sequence->forget_before(slowest);
  const Round earliest = replay.covers(env_.committed()) ? env_.committed() + 1 : slowest;
  log_bytes_ = replay.bytes() + broadcasts.bytes() + sequence->bytes_from(earliest);
  const bool has_room =
      env_.host.has_room_for_log(log_bytes_) && log_bytes_ <= env_.settings.log_budget_bytes;
  if (replay.log_mode() == Replay::LogMode::logging) {
    if (env_.settings.recovery == Recovery::replay) {
      if (has_room) return;
      env_.host.note(Event::log_over_budget, "until the next commit, recovery is by rollback");
    }
    replay.drop_log();
  }
  replay.forget_through(slowest - 1);
  broadcasts.forget_taken_through(slowest - 1);
}

}  // namespace bw
