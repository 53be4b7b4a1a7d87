#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <numeric>
#include <optional>
#include <span>

namespace bw {

// The last few measurements of what one iteration of a loop costs. Their minimum is the estimate,
// so that blocks are not moved because of one slow iteration, or of a hot spot that keeps moving.
class SteadyCost {
 public:
  void add(float seconds) { recent_[count_++ % recent_.size()] = seconds; }

  // Whether there are enough measurements for an estimate.
  bool known() const { return count_ >= recent_.size() / 2; }

  // Both are 0 before the first measurement.
  float seconds() const { return count_ == 0 ? 0 : std::ranges::min(figures()); }
  float mean_seconds() const {
    return count_ == 0 ? 0
                       : std::reduce(figures().begin(), figures().end()) /
                             static_cast<float>(figures().size());
  }

 private:
  std::span<const float> figures() const {
    return std::span(recent_).first(std::min<std::size_t>(count_, recent_.size()));
  }

  std::array<float, 6> recent_{};
  std::uint32_t count_ = 0;
};

// What LoadMeter has measured of one block.
struct BlockLoad {
  // The time that the present iteration has taken so far. Empty until the block begins one here.
  std::optional<float> iteration_seconds;
  SteadyCost cost;
  float untaken_seconds = 0;  // the time that it has used since LoadMeter::take_costs()
};

}  // namespace bw
