#pragma once

// Unrolls the plan into rounds. The sequence depends only on what the root broadcasts and on
// schedules, so every worker arrives at the same one, and a block's whole position is a round
// number.

#include <deque>

#include "protocol/bookmark.hpp"
#include "protocol/worker/pattern.hpp"

namespace bw {

// One round: local work, and then letters or a merged value to wait for.
struct Leg {
  enum class Kind : std::uint8_t {
    letters,    // by `pattern`
    hand_back,  // the root gives out the result of `merge`, and every block waits for it
    decision,   // the root broadcasts the value of a condition, and every block waits for it
    idle,       // an iteration of a loop that has no other round, or the last work of a window
    end,        // the last. If there is a `merge`, its result stays with the root
  };
  struct Chore {
    const detail::Work* work;
    std::int64_t iteration;
    std::optional<std::int64_t> window;
    std::uint64_t place;
    std::uint32_t step;
  };

  Bookmark start;
  std::vector<Chore> chores;
  Cursor cursor;                // after the chores
  std::uint64_t place = 0;      // the cursor's
  bool begins_lap = false;      // an iteration of some loop
  bool follows_window = false;  // a window has ended with the round before
  Kind kind = Kind::end;
  const detail::Merge* merge = nullptr;
  const Pattern* pattern = nullptr;  // null for letters while `merge` has no schedule
  bool ends_step = true;             // or else the next round is of the same step

  bool starts_inside_window() const { return start.cursor.window && !follows_window; }
  bool opens_merge() const { return merge != nullptr && cursor.level == 0; }
  bool is_broadcast() const { return kind == Kind::hand_back || kind == Kind::decision; }
  bool awaits_schedule() const { return kind == Kind::letters && pattern == nullptr; }
};

class Itinerary {
 public:
  // `bookmark` is the place after round `done`. The references outlive this.
  Itinerary(const detail::Plan& plan, const BlockOrder& order, const Schedules& schedules,
            Round done, Bookmark bookmark);

  const Leg& at(Round round) const { return legs_[round.value - first_.value]; }
  Round last() const { return first_ + (legs_.size() - 1); }

  // Adds the round after the last, which broadcast `value` if it is of such a kind.
  void extend(const Bytes* value);

  // Runs the job's condition for a round of Kind::decision, which may throw. Returns what the root
  // is to broadcast.
  Bytes decide(const Leg& leg) const;

  // Call when `schedules` has grown.
  void on_schedules();

  void forget_before(Round round);
  std::size_t bytes() const { return legs_.size() * 2 * sizeof(Leg); }

  // A guess at how much of the plan comes before `round`.
  float fraction(Round round) const;
  // And at how many iterations are still to come of the loops that it is in.
  double laps_left(Round round) const;

 private:
  void add_leg(Bookmark start);
  bool walk(Leg& leg, int& fresh_loops) const;
  void classify(Leg& leg);
  const Patterns* rounds_at(std::uint32_t step);

  const detail::Plan& plan_;
  const BlockOrder& order_;
  const Schedules& schedules_;
  std::map<std::uint32_t, Patterns> rounds_;  // by step
  Round first_;
  std::deque<Leg> legs_;
};

}  // namespace bw
