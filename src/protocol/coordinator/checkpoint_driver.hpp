#pragma once

#include "protocol/coordinator/checkpoint_policy.hpp"
#include "protocol/messages/worker.hpp"

namespace bw {

// The state of one generation's checkpoint. It decides when to open one, asks how far the blocks
// have come, announces the round, and times each stage for the policy's next decision.
//
//   Idle or Disabled -> Asking -> Saving -> Replicating, and back to Idle with each new generation.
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

  // Call it before each decision. Time in which the job is not running is not counted.
  void advance_clock(Time now, bool is_running);
  // The ledger has a new record. A new generation has committed the open checkpoint, or drops it.
  void on_record(const Record& before, const Record& after);

  // While none is open: opens a checkpoint if one is wanted. `total` covers every member.
  void consider(const Situation& situation, const Progress& total);
  // While asking: announces the round, once every worker has answered.
  void on_answers(Round furthest);

  // These three are for a checkpoint that has been announced. `saved_bytes` is given once every
  // machine has saved its blocks, and is the most that any has saved.
  void on_progress(const Progress& total, std::optional<std::uint64_t> saved_bytes);
  // The job is about to be stopped, so blocks are to wait for the commit.
  void hurry();
  // Whether to give up waiting for the end of a window, and take another checkpoint now.
  bool is_overtaken(const Situation& situation, const Progress& total) const;

  // The size of the next checkpoint, if the blocks' states now have the size `present`.
  CheckpointPolicy::Size expected_size(CheckpointPolicy::Size present, bool between_windows) const;
  Checkpoint checkpoint() const;  // what the nodes are told
  bool is_open() const { return open() != nullptr; }
  const CheckpointPolicy& policy() const { return policy_; }

 private:
  struct Open {
    Checkpoint checkpoint;
    Time asked_at;
  };
  struct Idle {};
  struct Disabled {};  // Too few machines can take replicas.
  struct Asking : Open {};
  struct Saving : Open {
    std::optional<Time> reached_at{};  // when the slowest block reached the round
  };
  struct Replicating : Open {
    Time reached_at;
    Time saved_at;
    std::uint64_t saved_bytes = 0;
  };

  const Open* open() const;
  Open& announced();
  bool is_wanted(const Situation& situation, const Progress& total, bool between_windows) const;
  bool is_wanted_inside_window(const Situation& situation, const Progress& total) const;
  CheckpointPolicy::Timing timing() const;

  Time now_;
  CheckpointPolicy policy_;
  std::variant<Idle, Disabled, Asking, Saving, Replicating> state_;
  std::uint64_t bytes_between_windows_ = 0;  // as the last such checkpoint found them
};

}  // namespace bw
