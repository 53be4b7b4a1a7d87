#pragma once

#include <algorithm>
#include <array>
#include <cmath>

#include "census/kernel.hpp"

namespace census {

// The extremes of the values that a RowUnpacker has seen, leaving out NaN. Side 0 is the least and
// side 1 the greatest. Each is given as a height, which for the least is its negative.
struct ValueRange {
  // Each lane of a vector has its own extremes, so that a row ends without a reduction.
  struct alignas(cache_line_bytes) Lanes {
    Lanes() {
      least.fill(INFINITY);
      greatest.fill(-INFINITY);
    }
    // Minus infinity if there are no values.
    float height(int side) const {
      return side == 0 ? -std::ranges::min(least) : std::ranges::max(greatest);
    }

    std::array<float, lanes> least;
    std::array<float, lanes> greatest;
  };

  Lanes all;
  Lanes flat;  // of some values that include each one that equals all of those unpacked beside it
};

}  // namespace census
