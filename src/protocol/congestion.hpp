#pragma once

#include "protocol/timeouts.hpp"

namespace bw {

// A machine's measured TCP round-trip time, and whether its send queues are growing; or the worst
// of these in the whole job. On a congested link, heartbeats queue behind bulk traffic, so every
// wait for another machine is lengthened while the round-trip time is high.
struct Congestion {
  std::uint32_t rtt_ms = 0;  // the round-trip time, or 0 while that is tolerable
  bool backed_up = false;    // bulk traffic is moving, but more slowly than it is sent

  Duration rtt() const { return std::chrono::milliseconds(rtt_ms); }

  // The default failure timeout grows by twice the part of the round-trip time that is not
  // tolerable, and any other wait grows by the same factor.
  Duration scaled_for_congestion(Duration wait) const {
    const Duration excess =
        std::clamp(rtt(), Timeouts::tolerable_rtt, Timeouts::max_rtt) - Timeouts::tolerable_rtt;
    return wait + wait * (2 * excess / 1ms) / (Timeouts::default_failure / 1ms);
  }

  friend bool operator==(const Congestion&, const Congestion&) = default;
};

inline Congestion worse(const Congestion& a, const Congestion& b) {
  return {std::max(a.rtt_ms, b.rtt_ms), a.backed_up || b.backed_up};
}

}  // namespace bw
