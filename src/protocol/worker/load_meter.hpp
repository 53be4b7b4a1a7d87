#pragma once

#include "protocol/worker/block_table.hpp"
#include "protocol/worker/environment.hpp"

namespace bw {

// Measures what an iteration of a loop costs a worker and each of its blocks. The coordinator uses
// that to move blocks and to find slow machines.
class LoadMeter {
 public:
  LoadMeter(const WorkerEnvironment& env, BlockTable& blocks) : env_(env), blocks_(blocks) {}

  // The worker has other blocks now, so its cost must be measured again.
  void on_other_blocks() { worker_ = {}; }

  // Counts the time of one turn of a block.
  static void charge(LocalBlock& block, Duration spent) {
    const float seconds = static_cast<float>(spent.count()) * 1e-9F;
    block.load.untaken_seconds += seconds;
    if (block.load.iteration_seconds) *block.load.iteration_seconds += seconds;
  }
  void begin_iteration(LocalBlock& block);

  // The time in callbacks that read input, over the worker's whole lifetime.
  void count_reading(Duration spent) { read_seconds_ += Seconds(spent).count(); }
  double read_seconds() const { return read_seconds_; }

  // Whether the worker's cost has been measured again since on_reported().
  bool has_news() const { return worker_.has_news; }
  void on_reported() { worker_.has_news = false; }

  // Nothing until several iterations have been timed. It leaves `iterations_left` to the caller.
  std::optional<Load> load() const;
  // The worker's cost, divided among its blocks in proportion to their own.
  std::vector<BlockCost> block_costs() const;
  // Passes on the time that each block has used since the last call.
  void take_costs(const std::function<void(BlockId, float seconds)>& take);

 private:
  // The worker's cost is measured as a whole, and not summed from those of its blocks. A block's
  // cost is the minimum over its last few iterations (see SteadyCost). That hides anything which
  // slows the whole worker, since such a delay strikes a different block in each iteration.
  struct WorkerLoad {
    SteadyCost cost;
    bool has_news = false;
    // The measurement that is under way.
    double seconds = 0;
    std::size_t block_iterations = 0;
  };

  float cost_scale() const;

  const WorkerEnvironment& env_;
  BlockTable& blocks_;
  WorkerLoad worker_;
  double read_seconds_ = 0;
};

}  // namespace bw
