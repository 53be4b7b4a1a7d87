#include "transport/congestion_gauge.hpp"

namespace bw {

void CongestionGauge::measure(Duration rtt) {
  const auto rtt_ms =
      static_cast<std::uint32_t>(std::min(rtt, Timeouts::max_rtt) / std::chrono::milliseconds(1));
  std::uint32_t worst_ms = rtt_here_ms_;
  while (rtt_ms > worst_ms && !rtt_here_ms_.compare_exchange_weak(worst_ms, rtt_ms)) {
  }
}

void CongestionGauge::allow_for(Congestion congestion) {
  rtt_anywhere_ms_ = congestion.rtt_ms;
  backed_up_anywhere_ = congestion.backed_up;
}

Congestion CongestionGauge::worst() const {
  return worse({rtt_here_ms_, backed_up_here_}, {rtt_anywhere_ms_, backed_up_anywhere_});
}

}  // namespace bw
