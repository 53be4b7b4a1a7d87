#pragma once

// Decides when `--commit auto` takes a checkpoint. It weighs what one costs against the work that a
// failure would throw away. journal/commit-auto.md gives the reasons for each rule.

#include "protocol/record.hpp"

namespace bw {

class CheckpointPolicy {
 public:
  // What a checkpoint would have to save.
  struct Size {
    std::uint64_t bytes = 0;  // on the machine that has the most
    std::size_t machines = 1;
  };

  // How a checkpoint that has just been committed went.
  struct Timing {
    std::uint64_t bytes = 0;  // saved by the machine that had the most
    Seconds latency{};        // since it was asked for
    Seconds age{};            // since the slowest block reached its round
    Seconds replication{};    // since every machine had saved its blocks
  };

  // `history` is the previous coordinator's, or empty. Saving is taken to go at
  // `guessed_bytes_per_second` until a checkpoint has been timed.
  CheckpointPolicy(CheckpointHistory history, double guessed_bytes_per_second);

  void on_running(Seconds elapsed);  // Time in which the job was paused is left out.
  void on_failure();                 // a machine's blocks were lost
  void on_rollback();                // every block went back to the last commit
  void on_commit(const Timing& timing);

  // `unsaved_rounds` is how far the slowest block is beyond the last commit.
  bool is_due(Size size, std::uint64_t unsaved_rounds) const;
  // A checkpoint between windows saves little, and blocks do not wait for it, so it is due more
  // often.
  bool is_due_between_windows(Size size) const;
  // Once the replay log is full, a death sends all blocks back. So while it is filling, a
  // checkpoint is due as soon as the job can afford one.
  bool is_due_for_log(Size size) const;
  // Returns false if windows are too long to wait for, or failures too frequent for one to finish.
  bool may_await_window(Size size) const;
  Seconds cost(Size size) const;
  const CheckpointHistory& history() const { return history_; }

 private:
  Seconds routine_interval(Size size, Seconds round_time) const;
  std::optional<Seconds> interval_under_failures(Size size) const;
  Seconds cost_at_best(Size size) const;
  Seconds affordable_interval(Size size) const;

  CheckpointHistory history_;
  double guessed_seconds_per_byte_;
};

}  // namespace bw
