#pragma once

// A place in the plan, in the form in which commits and the result store it.

#include <blockwork/detail/plan.hpp>

namespace bw {

struct Cursor {
  std::uint32_t step = 0;
  std::uint32_t level = 0;               // rounds of that step already run
  std::vector<std::int64_t> iterations;  // of the enclosing loops, the outermost first
  std::optional<bool> decision;          // the root's answer to the condition at `step`
  std::optional<std::int64_t> window;    // inside a loop over windows

  std::int64_t iteration() const { return iterations.empty() ? 0 : iterations.back(); }

  // Identifies this place for Block::seed. It leaves out the round, since that depends on the
  // schedules of merges.
  std::uint64_t place() const { return detail::place_of(step, iterations); }
};

// The state of the plan between two rounds, which is all that a commit needs besides the blocks.
struct PlanState {
  Cursor cursor;
  MergedValues values;
};

// A plan state is saved as if it were one more block, after the last.
inline BlockId plan_state_id(const detail::Plan& plan) {
  return BlockId(plan.decomposition.block_count());
}

}  // namespace bw
