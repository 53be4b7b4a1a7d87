#pragma once

#include <vector>

#include "protocol/worker/environment.hpp"

namespace bw {

// Bounds, in seconds, how far a worker's blocks get ahead of the job's slowest. A checkpoint is
// taken at the furthest round of any block, so this bounds how long a commit or a move has to wait.
// See journal/rounds-through-faults.md.
class RunAhead {
 public:
  // Going further than this many rounds at one go gains little more from the cache.
  static constexpr std::uint64_t max_band = 16;

  explicit RunAhead(const WorkerEnvironment& env) : env_(env) {}

  // Counts a turn that has left its block in `round`. Returns whether band() may have changed.
  bool on_turn(Round round, Duration length) {
    ++unsampled_turns_;
    unsampled_ += length;
    if (unsampled_ < Timeouts::work_sample) [[likely]] {
      return false;
    }
    take_sample(round);
    return true;
  }
  // Every block of the job has finished this round. Returns whether a block that may_begin() has
  // refused should try again.
  bool on_slowest(Round round);
  // The blocks have started again from the last commit.
  void on_restart();
  void on_commit() { since_commit_ = {}; }

  // The time of all turns since the last call of either of those.
  Duration time_since_commit() const { return since_commit_; }

  // Whether a block may be the first of this worker to begin `round`. The round that the slowest
  // block is in, and the one after that, are always allowed.
  bool may_begin(Round round);
  // How many rounds the scheduler may take some of the worker's blocks ahead while others could
  // run. It is a power of two, so that the bands of neighboring workers end together.
  std::uint64_t band(std::size_t blocks) const;

 private:
  // Turns may take less than a microsecond, so their time is charged to a round only now and then.
  struct Sample {
    Round round;
    Duration time;
  };

  void take_sample(Round round);
  Round last_free_round() const { return std::max(slowest_, env_.committed()) + 2; }

  const WorkerEnvironment& env_;
  Round slowest_;
  std::vector<Sample> ahead_;  // of the work beyond the last free round
  Duration time_ahead_{};      // their sum
  bool has_refused_ = false;

  Duration since_commit_{};
  Duration unsampled_{};
  std::uint64_t unsampled_turns_ = 0;
  // Two sums in which older samples count for less and less.
  Seconds recent_time_{};
  double recent_turns_ = 0;
};

}  // namespace bw
