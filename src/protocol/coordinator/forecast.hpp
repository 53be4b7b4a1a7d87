#pragma once

// Predicts when a job would finish on each course that it can take after its members have changed,
// and chooses the quickest. See journal/rounds-through-faults.md.

#include "protocol/timeouts.hpp"

namespace bw {

// The first three are times that the busiest machine takes, as the blocks are placed now.
struct Outlook {
  Seconds from_commit{};    // from the last commit to the furthest round of any block
  Seconds to_checkpoint{};  // what is left of that. No block can move sooner without a rollback
  Seconds after{};          // from there to the end of the job
  double anew = 1;          // the time that a new placement takes, as a share of the present one's
  Seconds commit_cost{};
  // For how long deaths have followed each other without the replay catching up.
  Seconds set_back{};
  // Earlier moves and rollbacks that were in vain. Each doubles what the next is taken to cost.
  std::uint32_t vain_moves = 0;
  std::uint32_t vain_rollbacks = 0;

  // The time in which a new placement would make up for the work that a rollback throws away.
  Seconds thrown_away() const { return (from_commit - to_checkpoint) * anew; }
};

enum class Course : std::uint8_t {
  stay,
  move,       // Go on to a checkpoint, and place the blocks anew at its commit.
  roll_back,  // Place them anew at once, as they were at the last commit.
};

Course quickest_course(const Outlook& outlook);

}  // namespace bw
