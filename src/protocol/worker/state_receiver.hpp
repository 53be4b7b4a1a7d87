#pragma once

#include "protocol/worker/block_scheduler.hpp"
#include "protocol/worker/execution.hpp"

namespace bw {

// Gets from the node the saved states of the blocks that start from the last commit. The node sends
// only a window's worth that has not been acknowledged, which bounds the memory that they take.
class StateReceiver {
 public:
  StateReceiver(const WorkerEnvironment& env, BlockTable& blocks, BlockScheduler& scheduler,
                std::optional<Execution>& execution)
      : env_(env), blocks_(blocks), scheduler_(scheduler), execution_(execution) {}

  void request_missing_states() const;
  void on_restored(Restored restored);
  // Lets the node send more. Call it only when there is memory for that.
  void acknowledge();

 private:
  const WorkerEnvironment& env_;
  BlockTable& blocks_;
  BlockScheduler& scheduler_;
  std::optional<Execution>& execution_;
  std::uint64_t unacknowledged_bytes_ = 0;
};

}  // namespace bw
