#pragma once

#include <blockwork/detail/plan.hpp>

#include "protocol/block_order.hpp"
#include "protocol/host.hpp"
#include "protocol/settings.hpp"

namespace bw {

// What every part of a worker may read: the job, and the latest configuration that the node has
// sent. Only Worker changes it.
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

  // The round of the last commit. Without one, blocks start from the input, which is round 0.
  Round committed() const { return commit ? commit->round : Round(); }
};

}  // namespace bw
