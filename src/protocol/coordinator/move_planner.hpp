#pragma once

#include "protocol/coordinator/checkpoint_driver.hpp"
#include "protocol/coordinator/epoch_change.hpp"
#include "protocol/coordinator/forecaster.hpp"
#include "protocol/coordinator/rebalancer.hpp"
#include "protocol/coordinator/speed_meter.hpp"
#include "protocol/coordinator/straggler_detector.hpp"

namespace bw {

// Moves blocks that stay hot, sit on a slow or leaving machine, or could go to an idle one. It
// feeds the Forecaster, the Rebalancer and the StragglerDetector, and carries out what they decide.
// A move is the same operation as a recovery: all blocks wait at a checkpoint, and the epoch that
// comes with its commit restores some of them elsewhere.
//
// Between two windows the blocks hold next to nothing. So a job that goes by windows is placed
// anew, by the SpeedMeter's figures, as is one whose groups must be kept whole. Any other job
// moves as few blocks as will do.
class MovePlanner {
 public:
  MovePlanner(Host& host, Standings& standings, const CheckpointDriver& checkpoints, Time now)
      : host_(host), standings_(standings), checkpoints_(checkpoints), rebalancer_(now) {}

  // Call it before each decision.
  void observe(const ClusterSnapshot& cluster, const std::vector<MachineId>& output_replicas = {});

  // Whether a move would repay the commit that it needs.
  bool move_pays(const ClusterSnapshot& cluster) const;
  // Adds the epoch of a move to `next`, which commits a checkpoint at which every block is waiting.
  void move_blocks(const ClusterSnapshot& cluster, Record& next);

  // A starved machine may need seconds to reach a checkpoint, and the checkpoint may be too costly
  // to take at all. A replay needs nothing of that machine, so this evicts it instead.
  std::optional<EpochChange> evict_straggler(const ClusterSnapshot& cluster);

  // Places all blocks anew by a rollback, if that ends the job sooner than waiting for a
  // checkpoint.
  std::optional<EpochChange> roll_back(const ClusterSnapshot& cluster) const;

  const Slowness& slowness() const { return burdens_.slowness; }

 private:
  void observe_iterations(const ClusterSnapshot& cluster);
  void observe_windows(const ClusterSnapshot& cluster);
  Seconds commit_cost(const ClusterSnapshot& cluster) const;
  void hand_over(const ClusterSnapshot& cluster, const BlockRanges& blocks, Record& next);
  bool is_about_to_shed_blocks(const Heartbeat& heartbeat) const;

  Host& host_;
  Standings& standings_;
  const CheckpointDriver& checkpoints_;
  Forecaster forecaster_;
  Rebalancer rebalancer_;
  SpeedMeter speeds_;
  StragglerDetector stragglers_;
  Burdens burdens_;
  Epoch compared_in_;  // the last epoch whose placement was judged by the SpeedMeter's figures
  std::uint64_t recoveries_ = 0;
};

}  // namespace bw
