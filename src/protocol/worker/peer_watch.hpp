#pragma once

#include <set>

#include "protocol/worker/environment.hpp"

namespace bw {

// Keeps track of the machines to which a worker's connections have broken.
class PeerWatch {
 public:
  explicit PeerWatch(const WorkerEnvironment& env) : env_(env) {}

  void on_broken(IncarnationId peer);
  // The live machines to which messages may have been lost.
  const std::set<IncarnationId>& unreachable() const { return unreachable_; }

  // Call this while the environment still has the old view.
  void disconnect_evicted(const View& next);

 private:
  const WorkerEnvironment& env_;
  std::set<IncarnationId> unreachable_;
};

}  // namespace bw
