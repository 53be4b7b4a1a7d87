#include "protocol/coordinator/outage_watch.hpp"

namespace bw {
namespace {

// A connection that breaks before it could have timed out was closed, so its process has ended.
bool may_be_cut_off(const ClusterSnapshot& cluster, const PeerState& peer) {
  const Duration doubt = cluster.settings.timeouts.failure / 2;
  const bool has_exited = peer.broken_at && *peer.broken_at - peer.heard_at < doubt;
  return peer.heartbeat && !has_exited &&
         (peer.silent_at || (peer.first_probed_at && cluster.now - peer.heard_at >= doubt));
}

}  // namespace

bool OutageWatch::is_worth_waiting(const ClusterSnapshot& cluster, Seconds unsaved) {
  const std::uint64_t signs = cluster.record.holder_signs;
  const bool has_new_sign = std::exchange(signs_seen_, signs) != signs;
  const std::size_t alive = cluster.view.count_alive();
  const std::size_t unheard = std::ranges::count_if(cluster.view.members, [&](const Member& one) {
    return one.alive && may_be_cut_off(cluster, cluster.detector.of(one));
  });
  if (2 * unheard <= alive) {
    outage_.reset();
    return false;
  }
  const Timeouts& timeouts = cluster.settings.timeouts;
  if (!outage_) {
    const Seconds to_compute_again = unsaved * unheard / std::max<std::size_t>(alive - unheard, 1);
    outage_ = {cluster.now + timeouts.failure / 2 + timeouts.healing(),
               cluster.now + std::min(std::chrono::round<Duration>(to_compute_again),
                                      Timeouts::checkpoint_interval)};
  } else if (has_new_sign) {
    outage_->sign_due_at = cluster.now + Timeouts::holder_sign_interval + timeouts.healing();
  }
  return cluster.now < std::min(outage_->sign_due_at, outage_->ends_at);
}

}  // namespace bw
