#pragma once

#include <atomic>

#include "protocol/congestion.hpp"

namespace bw {

// The congestion that one machine's connections have measured, and the worst that its node has
// heard of from the coordinator. It lies in memory that the machine's processes share. A link is
// backed up if its send queues are not draining.
class CongestionGauge {
 public:
  void measure(Duration rtt);
  void measure_backlog() { backed_up_here_ = true; }
  Congestion take_measured() { return {rtt_here_ms_.exchange(0), backed_up_here_.exchange(false)}; }

  void note_arrival(std::uint64_t bytes) { arrived_bytes_ += bytes; }  // of part of a large message
  std::uint64_t take_arrived_bytes() { return arrived_bytes_.exchange(0); }

  void allow_for(Congestion congestion);
  Congestion worst() const;

 private:
  std::atomic<std::uint32_t> rtt_here_ms_{};  // the worst since the node last took it
  std::atomic<bool> backed_up_here_{};
  std::atomic<std::uint64_t> arrived_bytes_{};
  std::atomic<std::uint32_t> rtt_anywhere_ms_{};
  std::atomic<bool> backed_up_anywhere_{};
};

}  // namespace bw
