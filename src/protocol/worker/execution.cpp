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
  if (sequence) sequence->forget_before(round + 1);
}

void Execution::trim_history(Round slowest) {
  if (!sequence) return;
  const std::size_t bytes = replay.bytes() + broadcasts.bytes() + sequence->bytes();
  const bool has_room =
      env_.host.has_room_for_log(bytes) && bytes <= env_.settings.log_budget_bytes;
  if (replay.log_mode() == Replay::LogMode::logging) {
    if (env_.settings.recovery == Recovery::replay) {
      if (has_room) return;
      env_.host.note(Event::log_over_budget, "until the next commit, recovery is by rollback");
    }
    replay.drop_log();
  }
  replay.forget_through(slowest - 1);
  sequence->forget_before(slowest);
  broadcasts.forget_taken_through(slowest - 1);
}

}  // namespace bw
