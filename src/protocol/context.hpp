#pragma once

#include <algorithm>
#include <blockwork/detail/plan.hpp>

#include "protocol/host.hpp"
#include "protocol/settings.hpp"

namespace bw {

// What every piece of a node shares, the coordinator included.
struct NodeContext {
  const detail::Plan& plan;
  const Settings settings;
  const NodeInfo self;
  NodeHost& host;

  // Counts only the time for which this node has been awake, so that one which was paused or
  // starved does not take its own absence for everyone else's silence.
  Time now{};
  Time host_time{};

  // The longest that another machine has lately taken to send a copy, and when.
  Duration slowest_answer{};
  Time slowest_answer_at{};

  Congestion congestion_here{};      // as this machine has measured it
  Congestion congestion_anywhere{};  // as the coordinator has gathered it
  Congestion congestion() const { return worse(congestion_here, congestion_anywhere); }
  const Timeouts& timeouts() const { return settings.timeouts; }
  Duration scaled_failure_timeout() const {
    constexpr Duration usual = Timeouts::default_failure;
    return timeouts().failure + (congestion().scaled_for_congestion(usual) - usual);
  }

  void advance_clock() {
    const Time latest = host.now();
    now += std::clamp<Duration>(latest - host_time, Duration::zero(), timeouts().heartbeat());
    host_time = latest;
  }

  std::uint32_t block_count() const { return plan.decomposition.block_count(); }
  BlockRanges every_block() const { return {{BlockId(), BlockId(block_count())}}; }
};

// Lets a completion from the store find out whether the object that asked for it still exists.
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
