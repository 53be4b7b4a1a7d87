#include "transport/congestion_gauge.hpp"

namespace bw {

void CongestionGauge::measure(Duration lag) {
  const auto lag_ms = static_cast<std::uint32_t>(std::min(lag, Timeouts::longest_lag) /
                                                 std::chrono::milliseconds(1));
  std::uint32_t worst_ms = lag_here_ms_;
  while (lag_ms > worst_ms && !lag_here_ms_.compare_exchange_weak(worst_ms, lag_ms)) {
  }
}

void CongestionGauge::allow_for(Congestion congestion) {
  lag_anywhere_ms_ = congestion.lag_ms;
  backed_up_anywhere_ = congestion.backed_up;
}

Congestion CongestionGauge::worst() const {
  return worse({lag_here_ms_, backed_up_here_}, {lag_anywhere_ms_, backed_up_anywhere_});
}

}  // namespace bw
