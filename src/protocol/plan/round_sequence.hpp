#pragma once

// Unrolls the plan into rounds. The sequence depends only on the schedules of merges and on the
// values that the root broadcasts. So every worker arrives at the same sequence, and a round number
// is enough to say where in the plan a block is.
//
// Rounds that every block has left are forgotten, since keeping them would take fresh memory in
// every round. A replay unrolls them again, from a mark that the checkpoint has left.

#include <map>

#include "protocol/plan/by_round.hpp"
#include "protocol/plan/pattern.hpp"
#include "protocol/plan_state.hpp"

namespace bw {

// What a block does in one round: it runs some local steps, and then waits for envelopes or for a
// broadcast value.
struct RoundSpec {
  enum class Kind : std::uint8_t {
    exchange,   // Each block sends an envelope on each of the links of `exchange`.
    envelopes,  // The blocks exchange envelopes as `pattern` says.
    broadcast,  // The root broadcasts the result of `merge`, and every block waits for it.
    decision,   // The root broadcasts the value of a condition, and every block waits for it.
    idle,       // Nothing is sent. It ends a window, or an iteration that has no other round.
    end,        // The plan ends here. If there is a `merge`, its result stays with the root.
  };
  struct LocalStep {
    const detail::Work* work;
    std::int64_t iteration;
    std::optional<std::int64_t> window;
    std::uint64_t place;
    std::uint32_t step;
    std::uint32_t updates;  // how many of this round's come before it
  };

  // The place in the plan, and the merged values, before the local steps.
  PlanState start;
  std::vector<LocalStep> local_steps;
  std::vector<MergedValues> updated;  // after each Update among those steps
  Cursor cursor;                      // the place in the plan after the local steps
  std::uint64_t place = 0;            // caches cursor.place()
  bool begins_iteration = false;      // whether an iteration of some loop begins in this round
  bool follows_window = false;        // whether a window ended with the previous round
  bool may_await_input = false;       // in one of the local steps
  Kind kind = Kind::end;
  const detail::Exchange* exchange = nullptr;
  const detail::Merge* merge = nullptr;
  const Pattern* pattern = nullptr;  // null in a round of envelopes until `merge` has a schedule
  bool ends_step = true;             // false if the next round belongs to the same step

  // In a broadcast, the blocks at every so-manyth position have the result of `merge`, and give it
  // to those in between. It is 0 if only the root has it.
  std::uint32_t result_stride = 0;

  const MergedValues& values_after(std::size_t updates) const {
    return updates == 0 ? start.values : updated[updates - 1];
  }
  // The merged values after the local steps.
  const MergedValues& values() const { return values_after(updated.size()); }

  // What a callback is told about its block: in a local step, or else in the round itself.
  Block block_in(const Decomposition& decomposition, BlockId block, Round round,
                 const LocalStep* step) const {
    const PlanContext context =
        step != nullptr ? PlanContext(values_after(step->updates), step->iteration, step->place)
                        : PlanContext(values(), cursor.iteration(), place);
    Block described(decomposition, block, round, context);
    if (step == nullptr) described.set_iterations(cursor.iterations);
    return described;
  }

  bool starts_inside_window() const { return start.cursor.window && !follows_window; }
  bool opens_merge() const { return merge != nullptr && cursor.level == 0; }
  bool is_broadcast() const { return kind == Kind::broadcast || kind == Kind::decision; }
  bool awaits_schedule() const { return kind == Kind::envelopes && pattern == nullptr; }
};

class RoundSequence {
 public:
  // `plan_state` is the place in the plan after round `done`. The three references must outlive
  // this.
  RoundSequence(const detail::Plan& plan, const BlockOrder& order, const Schedules& schedules,
                Round done, PlanState plan_state);

  const RoundSpec& at(Round round) const { return *specs_[round]; }
  bool has(Round round) const { return specs_.first() <= round && round <= last(); }
  Round last() const { return specs_.end() - 1; }

  // Adds the round after the last. If the last is a broadcast, `value` is what it gave out.
  void extend(const Bytes* value);

  // Runs the job's condition for a round of Kind::decision, which may throw. Returns what the root
  // is to broadcast.
  Bytes decide(const RoundSpec& spec) const;

  // Call this when a merge has been given its schedule.
  void on_schedules();

  void forget_before(Round round);

  // Keeps the place in the plan at which `round` begins, for rewind_to().
  void mark(Round round);
  void forget_marks_but(Round round);
  // Unrolls the forgotten rounds from `round` on again, which runs the job's conditions.
  // `value_of` gives what a round has broadcast, or null. Returns false, and changes nothing, if
  // the mark or a value is missing, or if the rounds do not lead to where they did before.
  bool rewind_to(Round round, const std::function<const Bytes*(Round)>& value_of);
  // The memory that the sequence would take after that.
  std::size_t bytes_from(Round round) const {
    return (specs_.end().value - std::min(round, specs_.first()).value) * 2 * sizeof(RoundSpec);
  }

  // An estimate of the fraction of the plan that comes before `round`.
  float fraction(Round round) const;
  // The same, with the local steps of `round`, and half of the step in which it sends.
  float fraction_after_sending(Round round) const;
  // An estimate of how many iterations are still to come in the loops that `round` is in.
  double iterations_left(Round round) const;

 private:
  std::unique_ptr<RoundSpec> round_after(const RoundSpec& spec, const Bytes* value);
  void unroll(RoundSpec& spec);
  bool walk(RoundSpec& spec, int& fresh_loops) const;
  void classify(RoundSpec& spec);
  const Patterns* rounds_at(std::uint32_t step);

  const detail::Plan& plan_;
  const BlockOrder& order_;
  const Schedules& schedules_;
  std::map<std::uint32_t, Patterns> rounds_;  // by step
  ByRound<std::unique_ptr<RoundSpec>> specs_;
  std::vector<std::unique_ptr<RoundSpec>> spares_;  // forgotten, and kept for their capacity
  std::map<Round, PlanState> marks_;
};

}  // namespace bw
