#pragma once

// Takes one generation's checkpoint from "is one wanted?" to "commit it": it asks how far the
// blocks have come, announces the round, and times the saving for the policy's next decision.

#include "protocol/coordinator/checkpoint_policy.hpp"
#include "protocol/messages/node.hpp"

namespace bw {

class CheckpointDriver {
 public:
  // What the coordinator knows when it considers a checkpoint.
  struct Situation {
    bool can_save = true;   // enough machines can take replicas
    bool required = false;  // by `--commit N`, or because the input cannot be read again
    bool urgent = false;    // the job is about to be stopped
    bool to_move = false;   // blocks are to be moved, and must wait at the checkpoint
    bool at_risk = false;   // some committed blocks have no live replica
    bool has_windows = false;
    Round committed{};  // the last commit's round
    CheckpointPolicy::Size size{};
  };

  CheckpointDriver(Time now, CheckpointPolicy policy);

  // Call it before each decision. Time in which the job is not running counts for nothing.
  void advance_clock(Time now, bool is_running);
  // The ledger has a new record. A new generation drops the open checkpoint, or has committed it.
  void on_record(const Record& before, const Record& after);

  // While none is open: opens a checkpoint if one is wanted. `total` covers every member.
  void consider(const Situation& situation, const Progress& total);
  // While asking: announces the round once every worker has answered.
  void on_answers(Round furthest);
  // While saving: how far it has come. `saved_bytes` is the most on one machine, once all have.
  void on_progress(const Progress& total, std::optional<std::uint64_t> saved_bytes);
  // While saving: the job is about to be stopped, so blocks are to wait for the commit.
  void hurry() { checkpoint_.urgent = true; }

  // While saving: whether to give up waiting for a window's end, and take another checkpoint now.
  bool is_overtaken(const Situation& situation, const Progress& total) const;

  // Of the next checkpoint, if the blocks' states are now of size `present`.
  CheckpointPolicy::Size expected_size(CheckpointPolicy::Size present, bool between_windows) const;
  const Checkpoint& checkpoint() const { return checkpoint_; }  // what the nodes are told
  bool is_open() const { return open_.has_value(); }
  const CheckpointPolicy& policy() const { return policy_; }

 private:
  // When the open checkpoint passed each of its stages.
  struct Open {
    Time asked_at;
    std::optional<Time> reached_at{};
    std::optional<Time> saved_at{};
    std::uint64_t saved_bytes = 0;
  };

  bool is_wanted(const Situation& situation, const Progress& total, bool between_windows) const;
  bool is_wanted_inside_window(const Situation& situation, const Progress& total) const;
  CheckpointPolicy::Timing timing() const;

  Time now_;
  CheckpointPolicy policy_;
  Checkpoint checkpoint_;
  std::uint64_t bytes_between_windows_ = 0;  // as the last such checkpoint found them
  std::optional<Open> open_;                 // set while the stage is `asking` or `saving`
};

}  // namespace bw
