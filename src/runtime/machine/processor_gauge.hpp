#pragma once

// Measures how much of their processors a machine's workers get while they want them. Iteration
// times cannot tell that: a callback takes as long when it waits for a file or a timer, or simply
// has more to do, as when another program has taken its core. See journal/stragglers.md.

#include <deque>

#include "protocol/host.hpp"

namespace bw {

class ProcessorGauge {
 public:
  // What the node sees of its workers at one tick.
  struct Sample {
    Duration elapsed{};       // since the last tick
    Duration used{};          // processor time of the job's processes, since the last tick
    double cores_wanted = 0;  // one for each worker in a callback, up to the machine's cores
    bool is_asleep = false;   // one of those workers, taken in turn, does not want to run
  };

  void add(const Sample& sample);
  ProcessorUse use() const;

 private:
  std::deque<bool> was_busy_;  // at each of the last few ticks
  std::deque<Sample> busy_samples_;
};

}  // namespace bw
