#pragma once

#include <algorithm>
#include <blockwork/detail/plan.hpp>

#include "protocol/host.hpp"
#include "protocol/settings.hpp"

namespace bw {

// What all parts of a node share, the coordinator included.
struct NodeContext {
  const detail::Plan& plan;
  const Settings settings;
  const NodeInfo self;
  NodeHost& host;
  // Takes the place of a BlobsWanted message, for a lasting_source().
  std::function<void(Hash manifest, const std::vector<Hash>& blobs)> retrieve{};

  // This clock counts only the time for which the node has been running. So a node that was paused
  // or starved does not conclude, when it wakes, that all the others have timed out.
  Time now{};
  Time host_time{};

  // The longest that another machine has lately taken to send a blob, and when that was.
  Duration slowest_answer{};
  Time slowest_answer_at{};

  Congestion congestion_here{};      // as this machine has measured it
  Congestion congestion_anywhere{};  // the worst of any machine, from the coordinator
  Congestion congestion() const { return worse(congestion_here, congestion_anywhere); }
  const Timeouts& timeouts() const { return settings.timeouts; }
  Duration scaled_failure_timeout() const {
    constexpr Duration usual = Timeouts::default_failure;
    return timeouts().failure + (congestion().scaled_for_congestion(usual) - usual);
  }
  // For what only heartbeats or their replies can show, which are rare in a large job.
  Duration heartbeat_timeout() const {
    return std::max(scaled_failure_timeout(), timeouts().heartbeat() * 15 / 2);
  }

  void advance_clock() {
    const Time latest = host.now();
    now +=
        std::clamp<Duration>(latest - host_time, Duration::zero(), 2 * timeouts().probe_interval());
    host_time = latest;
  }

  void probe_by_tcp(const NodeInfo& node) const {
    host.send(node.address, Lane::control,
              TcpProbe{self.address, {self.instance, node.instance, now}});
  }

  std::uint32_t block_count() const { return plan.decomposition.block_count(); }
  BlockRanges every_block() const { return {{BlockId(), BlockId(block_count())}}; }
};

// Wraps a completion handler so that it does nothing once the guard, and so its owner, is
// destroyed.
class CallbackGuard {
 public:
  template <class Callback>
  auto guard(Callback callback) const {
    return [alive = std::weak_ptr(alive_), callback = std::move(callback)](auto... results) {
      if (!alive.expired()) callback(std::move(results)...);
    };
  }

 private:
  std::shared_ptr<char> alive_ = std::make_shared<char>();
};

}  // namespace bw
