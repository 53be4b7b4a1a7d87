#pragma once

#include "protocol/worker/checkpoint_writer.hpp"
#include "protocol/worker/merge_sampler.hpp"
#include "protocol/worker/router.hpp"
#include "protocol/worker/spiller.hpp"

namespace bw {

// Tells the node how its worker is doing: at once if the coordinator may be waiting for that, and
// otherwise at intervals.
class ProgressReporter {
 public:
  ProgressReporter(const WorkerEnvironment& env, const BlockTable& blocks,
                   const BlockScheduler& scheduler, std::optional<Execution>& execution,
                   const Spiller& spiller, const Router& router, CheckpointWriter& checkpoints,
                   LoadMeter& load_meter, MergeSampler& merge_sampler, const RunAhead& run_ahead)
      : env_(env),
        blocks_(blocks),
        scheduler_(scheduler),
        execution_(execution),
        spiller_(spiller),
        router_(router),
        checkpoints_(checkpoints),
        load_meter_(load_meter),
        merge_sampler_(merge_sampler),
        run_ahead_(run_ahead) {}

  // Sends a report if one is due. Returns when to call this again if one has been put off.
  std::optional<Time> report();

  // Nothing can be reported from inside a callback, which may be long. So once a report has been
  // made urgent, the worker returns to its host before it begins another callback.
  void make_urgent() { is_urgent_ = true; }
  bool is_urgent() const { return is_urgent_; }
  // Every block here has finished a round. If that was slow, the next may be too, and the report
  // becomes urgent.
  void on_round_finished();

  // The last round that every block here has finished, if there are any blocks.
  std::optional<Round> slowest() const {
    return execution_ ? std::optional(blocks_.slowest() - 1) : std::nullopt;
  }

 private:
  void update_status(bool settled);
  std::optional<Load> measure_load() const;
  std::uint64_t count_unsaved_stages() const;
  Unsaved measure_unsaved() const;
  void sample_state_size();

  const WorkerEnvironment& env_;
  const BlockTable& blocks_;
  const BlockScheduler& scheduler_;
  std::optional<Execution>& execution_;
  const Spiller& spiller_;
  const Router& router_;
  CheckpointWriter& checkpoints_;
  LoadMeter& load_meter_;
  MergeSampler& merge_sampler_;
  const RunAhead& run_ahead_;

  Progress progress_;
  Progress reported_;
  Time reported_at_{};
  Time round_finished_at_{};
  bool is_urgent_ = false;
  Time next_size_sample_{};
  std::size_t size_samples_ = 0;
};

}  // namespace bw
