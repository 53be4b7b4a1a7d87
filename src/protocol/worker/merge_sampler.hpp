#pragma once

#include "protocol/worker/execution.hpp"

namespace bw {

// Measures merges. Before a merge has a schedule, it describes the values, from which the
// coordinator chooses one. Afterwards it times each run of the merge, so that the job's report can
// set that beside the prediction.
class MergeSampler {
 public:
  MergeSampler(const WorkerEnvironment& env, const BlockTable& blocks)
      : env_(env), blocks_(blocks) {}

  void on_epoch();

  // ---- Before the merge has a schedule

  // Nothing can be folded yet, so only as many values are made as the sample needs.
  bool needs_value_of(const LocalBlock& block);
  void on_value_made(const LocalBlock& block);
  // Samples the values that wait, if the sequence has stopped at such a merge. This runs the job's
  // `combine` on copies of two of them.
  void sample(Execution& execution);
  // By the merge's index. Samples of merges that have a schedule by now are dropped.
  const std::map<std::uint32_t, MergeSample>& samples();

  // ---- Timing

  // The time runs from when the last block here has entered the merge. Folding that was done before
  // then is added to it.
  void on_entered(const LocalBlock& block);
  bool wants_fold_time(const LocalBlock& block, const RoundSpec& spec) const {
    return first_round_of(block, spec) == timer_.first_round && !timer_.started_at;
  }
  void on_folded(Duration time) { timer_.folding += time; }
  void on_result(const LocalBlock& block, const RoundSpec& spec);
  // The shortest time of each merge so far.
  const MergeTimes& times() const { return times_; }

 private:
  struct EarlyValues {
    Round round;
    std::uint64_t bytes = 0;
  };
  struct Timer {
    Round first_round;  // of the merge that is being timed
    std::size_t blocks_entered = 0;
    Duration folding{};
    std::optional<Time> started_at{};
  };

  static Round first_round_of(const LocalBlock& block, const RoundSpec& spec) {
    return block.round - spec.cursor.level;
  }
  const Bytes* value_of_partner(const LocalBlock& block) const;

  const WorkerEnvironment& env_;
  const BlockTable& blocks_;
  EarlyValues early_values_;
  std::map<std::uint32_t, MergeSample> samples_;
  Timer timer_;
  MergeTimes times_;
};

}  // namespace bw
