#include "protocol/coordinator/forecast.hpp"

#include "protocol/health.hpp"

namespace bw {
namespace {

// After a move more links may cross between machines.
constexpr double margin_after_move = 1.03;
// The work up to the checkpoint is estimated from few callbacks, and a rollback cannot be undone.
constexpr double margin_of_rollback = 1.2;
constexpr Seconds least_cost_of_rollback(1);
// The job stands still for the commit, and then again while blocks are restored.
constexpr double commits_for_a_move = 3;

}  // namespace

Course quickest_course(const Outlook& outlook) {
  // Deaths that have set a replay back for some time are taken to do so for as long again.
  const Seconds wait = outlook.to_checkpoint + outlook.set_back;
  const Seconds after_anew = outlook.after * std::min(outlook.anew * margin_after_move, 1.0);
  const Seconds move = back_off(outlook.commit_cost * commits_for_a_move, outlook.vain_moves);

  const Seconds staying = wait + outlook.after;
  const Seconds moving = wait + move + after_anew;
  // A rollback needs no commit, but saves nothing either. So it is charged as a move is, and wins
  // only by not waiting.
  const Seconds price = least_cost_of_rollback + outlook.thrown_away();
  const Seconds rolling_back =
      back_off(price, outlook.vain_rollbacks) * margin_of_rollback +
      outlook.to_checkpoint * std::min(outlook.anew * margin_of_rollback, 1.0) + move + after_anew;

  if (rolling_back < std::min(staying, moving)) return Course::roll_back;
  return moving < staying ? Course::move : Course::stay;
}

}  // namespace bw
