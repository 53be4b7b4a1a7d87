#pragma once

// Finds a straggler: a machine whose workers get far less of their processors than those of other
// machines do. It may need seconds to reach a checkpoint at which its blocks could move, so it is
// evicted instead, and its blocks are replayed elsewhere.
//
// Only the operating system's figures count here. A machine that takes long for any other reason
// may just have hot blocks, and is left to the Rebalancer, which evicts nobody.

#include <span>

#include "protocol/messages/node.hpp"

namespace bw {

class StragglerDetector {
 public:
  // A machine that has blocks.
  struct Sample {
    MachineId machine;
    ProcessorUse processors;
    double blocks_per_worker = 1;
  };
  struct Straggler {
    MachineId machine;
    double slowness = 1;  // how many times as long as the usual machine it takes
  };

  // Call it before each decision. `unsaved` is the time that the job has run since its last commit.
  // A machine is returned once it has lost as much time as a replay of its blocks would take, which
  // costs at most twice as much as knowing in advance whether it will recover.
  // Each of the `recent_evictions` of stragglers doubles that, in case all are starved in turn.
  std::optional<Straggler> observe(std::span<const Sample> machines, Seconds unsaved,
                                   std::uint32_t recent_evictions, Time now);

 private:
  Time observed_at_{};
  std::map<MachineId, Seconds> time_lost_;  // by each machine that is starved, since it has been
};

}  // namespace bw
