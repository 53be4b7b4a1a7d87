#pragma once

#include "protocol/coordinator/cluster_snapshot.hpp"

namespace bw {

// Holds the trials of links, or those of disks (messages/speed.hpp), and lowers the standing of a
// machine that has asked for one and proves far slower than the usual machine. So a cluster that is
// slow as a whole loses no machine. A link that loses packets may pass a trial, and still hold up
// every round by TCP's timeouts. So it is judged by its losses, in the same way.
class SpeedJudge {
 public:
  SpeedJudge(NodeContext& context, Standings& standings, SpeedReport SpeedReports::*device)
      : context_(context), standings_(standings), device_(device) {}

  void observe(const ClusterSnapshot& cluster);  // Call it before each decision.
  std::uint64_t trial() const { return trial_; }

 private:
  void judge(const ClusterSnapshot& cluster);
  void judge_losses(const ClusterSnapshot& cluster);

  NodeContext& context_;
  Standings& standings_;
  SpeedReport SpeedReports::*device_;
  std::uint64_t trial_ = 0;
  std::uint64_t trials_ = 0;
  std::uint32_t trials_in_vain_ = 0;  // in a row
  Time ends_at_{};
  Time next_at_{};
};

}  // namespace bw
