#pragma once

// Unrolls the plan into rounds. The sequence depends only on what the root broadcasts and on
// schedules, so every worker arrives at the same one, and a block's whole position is a round
// number.

#include <deque>

#include "protocol/plan_state.hpp"
#include "protocol/worker/pattern.hpp"

namespace bw {

// One round: local work, and then envelopes or a merged value to wait for.
struct RoundSpec {
  enum class Kind : std::uint8_t {
    envelopes,  // by `pattern`
    broadcast,  // the root gives out the result of `merge`, and every block waits for it
    decision,   // the root broadcasts the value of a condition, and every block waits for it
    idle,       // an iteration of a loop that has no other round, or the last work of a window
    end,        // the last. If there is a `merge`, its result stays with the root
  };
  struct LocalStep {
    const detail::Work* work;
    std::int64_t iteration;
    std::optional<std::int64_t> window;
    std::uint64_t place;
    std::uint32_t step;
  };

  PlanState start;
  std::vector<LocalStep> local_steps;
  Cursor cursor;                  // after the chores
  std::uint64_t place = 0;        // the cursor's
  bool begins_iteration = false;  // an iteration of some loop
  bool follows_window = false;    // a window has ended with the round before
  Kind kind = Kind::end;
  const detail::Merge* merge = nullptr;
  const Pattern* pattern = nullptr;  // null for envelopes while `merge` has no schedule
  bool ends_step = true;             // or else the next round is of the same step

  bool starts_inside_window() const { return start.cursor.window && !follows_window; }
  bool opens_merge() const { return merge != nullptr && cursor.level == 0; }
  bool is_broadcast() const { return kind == Kind::broadcast || kind == Kind::decision; }
  bool awaits_schedule() const { return kind == Kind::envelopes && pattern == nullptr; }
};

class RoundSequence {
 public:
  // `plan_state` is the place after round `done`. The references outlive this.
  RoundSequence(const detail::Plan& plan, const BlockOrder& order, const Schedules& schedules,
                Round done, PlanState plan_state);

  const RoundSpec& at(Round round) const { return specs_[round.value - first_.value]; }
  Round last() const { return first_ + (specs_.size() - 1); }

  // Adds the round after the last, which broadcast `value` if it is of such a kind.
  void extend(const Bytes* value);

  // Runs the job's condition for a round of Kind::decision, which may throw. Returns what the root
  // is to broadcast.
  Bytes decide(const RoundSpec& spec) const;

  // Call when `schedules` has grown.
  void on_schedules();

  void forget_before(Round round);
  std::size_t bytes() const { return specs_.size() * 2 * sizeof(RoundSpec); }

  // A guess at how much of the plan comes before `round`.
  float fraction(Round round) const;
  // And at how many iterations are still to come of the loops that it is in.
  double iterations_left(Round round) const;

 private:
  void add_round(PlanState start);
  bool walk(RoundSpec& spec, int& fresh_loops) const;
  void classify(RoundSpec& spec);
  const Patterns* rounds_at(std::uint32_t step);

  const detail::Plan& plan_;
  const BlockOrder& order_;
  const Schedules& schedules_;
  std::map<std::uint32_t, Patterns> rounds_;  // by step
  Round first_;
  std::deque<RoundSpec> specs_;
};

}  // namespace bw
