#pragma once

#include <blockwork/detail/plan.hpp>

#include "protocol/block_order.hpp"
#include "protocol/host.hpp"
#include "protocol/plan_state.hpp"
#include "protocol/settings.hpp"

namespace bw {

// In a job that slides: the window that some blocks are of, and what they have given at its end.
struct WindowShare {
  const Decomposition decomposition;
  const std::shared_ptr<const View>& view_of_job;
  std::vector<BlockResult> results{};
};

// What every part of a worker may read: the job, and the latest configuration that the node has
// sent. Only its owner changes it.
struct WorkerEnvironment {
  const detail::Plan& plan;
  const Settings settings;
  WorkerHost& host;
  const BlockOrder order;

  WorkerId self{};
  std::shared_ptr<const View> view{};  // null until the first configuration has arrived
  Generation generation{};
  std::optional<CommitName> commit{};
  Schedules schedules{};
  WindowShare* const window = nullptr;

  // The round of the last commit. Without one, blocks start from the input, which is round 0.
  Round committed() const { return commit ? commit->round : Round(); }
  const Decomposition& decomposition_in(std::optional<std::int64_t> of_loop) const {
    return window != nullptr ? window->decomposition : plan.decomposition_in(of_loop);
  }
  // Blocks that read in later steps prefetch as they are loaded, so all do that before one waits.
  bool loads_first() const {
    return window != nullptr ? plan.reads_after_loading()
                             : !commit && plan.decomposition.grid().windows;
  }
  // Where the plan begins. The windows of a job that slides count as a loop around all its steps.
  Cursor first_cursor() const {
    return window != nullptr ? Cursor{.iterations = {window->decomposition.window()}} : Cursor();
  }
};

}  // namespace bw
