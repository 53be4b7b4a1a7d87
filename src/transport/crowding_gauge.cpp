#include "transport/crowding_gauge.hpp"

namespace bw {

void CrowdingGauge::measure(Duration lag) {
  const auto lag_ms =
      static_cast<std::uint32_t>(std::min(lag, pace::longest_lag) / std::chrono::milliseconds(1));
  std::uint32_t worst_ms = lag_here_ms_;
  while (lag_ms > worst_ms && !lag_here_ms_.compare_exchange_weak(worst_ms, lag_ms)) {
  }
}

void CrowdingGauge::allow_for(Crowding crowding) {
  lag_anywhere_ms_ = crowding.lag_ms;
  backed_up_anywhere_ = crowding.backed_up;
}

Crowding CrowdingGauge::worst() const {
  return worse({lag_here_ms_, backed_up_here_}, {lag_anywhere_ms_, backed_up_anywhere_});
}

}  // namespace bw
