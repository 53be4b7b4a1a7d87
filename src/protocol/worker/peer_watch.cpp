#include "protocol/worker/peer_watch.hpp"

namespace bw {

void PeerWatch::on_broken(IncarnationId peer) {
  if (env_.view && env_.view->find_alive(peer)) unreachable_.insert(peer);
}

void PeerWatch::disconnect_evicted(const View& next) {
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

}  // namespace bw
