#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

namespace bw::particles {

// The coordinates along one axis, for finding the two cells between which a position lies.
class Axis {
 public:
  struct Place {
    std::int64_t cell = 0;  // the other is the next, which may be the first on a periodic axis
    double fraction = 0;    // of the way from one to the other
  };

  // Throws BadInput, with `name`, unless the coordinates are in order, as layout_of sees it. A
  // periodic axis repeats after `period`, or by default after one more cell of the mean spacing.
  Axis(const std::vector<double>& coordinates, const std::string& name, bool periodic,
       std::optional<double> period = {});

  // The flow is interpolated across any step in time.
  static Axis of_times(const std::vector<double>& times);

  // Nothing if the position is outside, in a hole, or NaN.
  std::optional<Place> locate(double position) const {
    double at = position * direction_;
    if (period_ > 0) {
      at -= period_ * std::floor((at - edges_.front()) / period_);
      // Only rounding can pass those.
      at = std::clamp(at, edges_.front(), is_closed_ ? edges_.back() : edges_.front() + period_);
    }
    if (!(at >= edges_.front() && at <= edges_.back())) return std::nullopt;
    const std::int64_t last = std::ssize(edges_) - 2;
    auto cell = std::min(static_cast<std::int64_t>((at - edges_.front()) * cells_per_unit_), last);
    if (at < edges_[cell] || at >= edges_[cell + 1]) {  // the spacing is uneven
      cell = std::min(std::ranges::upper_bound(edges_, at) - edges_.begin() - 1, last);
    }
    if (!holes_.empty() && at > edges_[cell] && at < edges_[cell + 1] &&
        std::ranges::binary_search(holes_, cell + 1)) {
      return std::nullopt;
    }
    return Place{cell, (at - edges_[cell]) / (edges_[cell + 1] - edges_[cell])};
  }

 private:
  std::vector<double> edges_;  // rising; on a periodic axis the first is repeated one period later
  double direction_ = 1;
  std::vector<std::int64_t> holes_;
  double period_ = 0;  // also of a box whose longitudes jump at the seam
  bool is_closed_ = false;
  double cells_per_unit_ = 0;
};

}  // namespace bw::particles
