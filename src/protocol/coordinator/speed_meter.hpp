#pragma once

// Measures the machines' speeds from one checkpoint to the next. Between two checkpoints all blocks
// do the same rounds, so the times for which their machines were busy can be compared, whatever the
// plan. That time shows every cause alike: a slow processor, other programs, and a role's load.

#include <deque>

#include "protocol/coordinator/capacity.hpp"

namespace bw {

class SpeedMeter {
 public:
  // Call it before each decision. Returns whether there are new figures.
  bool observe(const ClusterSnapshot& cluster);

  const Slowness& slowness() const { return slowness_; }
  // How long a worker of the usual speed takes over a unit of weight, from the next checkpoint to
  // the end of the job. It is 0 until something has been measured.
  Seconds time_left() const { return time_left_; }

 private:
  // The moment at which the machines had each saved their blocks for one checkpoint.
  struct Mark {
    std::map<IncarnationId, double> busy_seconds{};
    double fraction = 0;  // of the job
    std::uint64_t recoveries = 0;
  };

  bool measure(const ClusterSnapshot& cluster);

  std::deque<Mark> marks_{Mark()};  // the last few, since which the blocks have run undisturbed
  Mark next_;
  Generation generation_;  // of `next_`
  bool is_complete_ = false;
  Slowness slowness_;
  Seconds time_left_{};
};

}  // namespace bw
