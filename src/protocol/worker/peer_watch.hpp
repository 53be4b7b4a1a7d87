#pragma once

#include <set>

#include "protocol/worker/environment.hpp"

namespace bw {

// Keeps track of the machines to which a worker's connections have broken.
class PeerWatch {
 public:
  explicit PeerWatch(const WorkerEnvironment& env) : env_(env) {}

  void on_broken(IncarnationId peer) {
    if (env_.view && env_.view->find_alive(peer)) unreachable_.insert(peer);
  }
  // The live machines to which messages may have been lost.
  const std::set<IncarnationId>& unreachable() const { return unreachable_; }

  // Call this while the environment still has the old view.
  void disconnect_evicted(const View& next) {
    if (!env_.view) return;
    for (const Member& member : env_.view->members) {
      const IncarnationId peer = member.worker_group.incarnation;
      if (member.alive && !next.find_alive(peer)) env_.host.hang_up(peer);
    }
    // After a rollback, nothing that was sent before it is missed.
    const bool rolls_back = next.rolled_back > env_.view->epoch;
    std::erase_if(unreachable_,
                  [&](IncarnationId peer) { return rolls_back || !next.find_alive(peer); });
  }

 private:
  const WorkerEnvironment& env_;
  std::set<IncarnationId> unreachable_;
};

}  // namespace bw
