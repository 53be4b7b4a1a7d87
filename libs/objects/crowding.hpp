#pragma once

#include <algorithm>

namespace bw::objects {

// How many reads one process may have in flight to a store that says to slow down. Each refusal
// holds back all of its threads, and not only the request that met it. The limit settles where one
// request in nine is refused, so rarer refusals, which any store gives by chance, cost nothing.
class Crowding {
 public:
  bool try_to_begin() {
    if (in_flight_ + 1 > limit_) return false;
    ++in_flight_;
    return true;
  }

  void end(bool is_told_to_slow_down) {
    limit_ = is_told_to_slow_down ? std::min(limit_, in_flight_ + slack) - 2 : limit_ + 0.25;
    limit_ = std::clamp(limit_, min_limit, max_limit);
    --in_flight_;
  }

 private:
  static constexpr double min_limit = 2;
  static constexpr double max_limit = 1024;
  static constexpr double slack = 8;

  double limit_ = max_limit;
  int in_flight_ = 0;
};

}  // namespace bw::objects
