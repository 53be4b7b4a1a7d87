#pragma once

// Decides when blocks leave the worker that they are on. There is one rule: an uneven load is
// believed once it has lost the job as much time as a replay would take, and is then remedied if
// that will be repaid. See journal/one-rule-for-moves.md.
//
// There are two remedies. In a move, all blocks wait at a checkpoint, and the epoch that comes with
// its commit restores some of them elsewhere. But a machine that is starved of processor time may
// need seconds to reach a checkpoint, so it is evicted, and its blocks are replayed.

#include "protocol/coordinator/capacity.hpp"
#include "protocol/coordinator/checkpoint_driver.hpp"
#include "protocol/coordinator/epoch_change.hpp"

namespace bw {

class MovePlanner {
 public:
  MovePlanner(Host& host, Standings& standings, const CheckpointDriver& checkpoints, Time now)
      : host_(host), standings_(standings), checkpoints_(checkpoints), observed_at_(now) {}

  // Call it before each decision.
  void observe(const ClusterSnapshot& cluster, const std::vector<MachineId>& output_replicas = {});

  bool move_pays(const ClusterSnapshot& cluster) const;
  // Adds the epoch of a move to `next`, which commits a checkpoint at which every block is waiting.
  void move_blocks(const ClusterSnapshot& cluster, Record& next);
  std::optional<EpochChange> evict_straggler(const ClusterSnapshot& cluster);

  // A machine still counts as slow for a while after its last block has left.
  const Slowness& slowness() const { return burdens_.slowness; }

 private:
  // The time that an uneven load has lost the job so far, and that it will still lose.
  struct Loss {
    Seconds so_far{};
    Seconds ahead{};
  };
  struct Starved {
    double slowness = 1;
    Seconds loss{};
    Seconds price_of_replay{};
  };
  // How a new placement of all blocks compares with the present one. That takes long to work out.
  struct Comparison {
    Epoch epoch;
    std::vector<Capacity> machines;
    double share_of_time = 1;
  };

  void find_slow_machines(const ClusterSnapshot& cluster);
  void count_loss(const ClusterSnapshot& cluster, Seconds elapsed);
  double share_of_time_if_placed_anew(const ClusterSnapshot& cluster,
                                      const std::vector<Capacity>& machines);
  void count_loss_by_starvation(const ClusterSnapshot& cluster, Seconds elapsed);
  bool is_about_to_shed_blocks(const Heartbeat& heartbeat) const;

  Host& host_;
  Standings& standings_;
  const CheckpointDriver& checkpoints_;
  Time observed_at_;
  Burdens burdens_;
  std::map<MachineId, Time> found_slow_at_;
  Loss loss_;
  std::map<MachineId, Starved> starved_;
  Comparison comparison_;
  int moves_tried_ = 0;  // since the last recovery
  std::uint64_t recoveries_ = 0;
};

}  // namespace bw
