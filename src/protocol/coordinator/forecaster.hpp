#pragma once

#include "protocol/coordinator/capacity.hpp"
#include "protocol/coordinator/forecast.hpp"

namespace bw {

// Makes an Outlook from the heartbeats, for as long as the blocks are not where they would be put
// for the present members, or a replay is behind. A job that nothing has disturbed stays its
// course.
class Forecaster {
 public:
  // Call it before each decision. `run_time` is the job's so far.
  void observe(const ClusterSnapshot& cluster, const Burdens& burdens, Seconds run_time,
               Seconds commit_cost);
  // The blocks are being placed for the present members.
  void on_move();

  Course course() const { return course_; }
  const Outlook& outlook() const { return outlook_; }

 private:
  // What a placement is made for.
  struct Fleet {
    std::vector<MachineId> machines;  // that may be given blocks
    std::uint64_t recoveries = 0;
    friend bool operator==(const Fleet&, const Fleet&) = default;
  };
  // The deaths since the job's slowest block was last as far as it had ever been.
  struct Setback {
    Time first;
    Time last;
  };

  void follow_record(const ClusterSnapshot& cluster);
  void follow_progress(const Progress& total);
  Seconds next_stage_cost(const ClusterSnapshot& cluster);
  void compare_placements(const ClusterSnapshot& cluster, const Burdens& burdens);

  Course course_ = Course::stay;
  Outlook outlook_;
  std::optional<Time> rollback_wins_since_;

  // Two earlier totals of this generation, between which the cost of the latest stages is measured.
  std::array<Unsaved, 2> marks_{};
  Generation marked_in_;

  Fleet fleet_;
  Fleet placed_for_;
  Epoch compared_in_;

  std::optional<Counters> counters_;
  Epoch rolled_back_;
  bool has_chosen_rollback_ = false;  // since the last commit or loss
  std::optional<Setback> setback_;
  // The furthest that the slowest block has come since the last rollback.
  Round reached_;
  double fraction_ = 0;
};

// The work that a worker with blocks has left before the next checkpoint, on average. Its unit is
// the work of one block from the last commit to there, which is what a lost block has left.
double mean_backlog(const ClusterSnapshot& cluster);

}  // namespace bw
