#pragma once

#include <deque>

#include "protocol/worker/block_table.hpp"
#include "protocol/worker/environment.hpp"

namespace bw {

// Opens the connections that the plan's exchanges will need, while the blocks are still busy with
// earlier steps. In a large network the first packet between two machines can take seconds, and a
// plan whose steps each have new partners would otherwise wait that long in every one of them.
class Preconnector {
 public:
  Preconnector(const WorkerEnvironment& env, const BlockTable& blocks)
      : env_(env), blocks_(blocks) {}

  // Call this once the blocks are those of the new epoch.
  void on_epoch();
  // Opens the next connection if that is due. Returns when to call it again.
  std::optional<Time> connect();

 private:
  const WorkerEnvironment& env_;
  const BlockTable& blocks_;
  std::deque<WorkerId> waiting_;  // in the order in which the plan needs them
  Time due_at_{};
};

}  // namespace bw
