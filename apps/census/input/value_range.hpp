#pragma once

#include <array>
#include <cmath>
#include <cstdint>

#include "census/kernel.hpp"

namespace census {

// The extremes of the values that are added to it, leaving out NaN. Side 0 is the least and side 1
// the greatest. Each is given as a height, which for the least is its negative.
class ValueRange {
 public:
  // Each lane of a vector has its own extremes, so that a row ends without a reduction.
  struct Lanes {
    Lanes();
    std::array<float, lanes> least;
    std::array<float, lanes> greatest;
  };

  // Adds some adjacent cells.
  void add(const float* values, std::int64_t count);

  // Minus infinity if there are no values.
  float height(int side) const { return height_of(all_, side); }
  // The same, of some values that include each one that equals all of those added beside it.
  float flat_height(int side) const { return height_of(flat_, side); }

 private:
  static float height_of(const Lanes& range, int side);

  Lanes all_;
  Lanes flat_;
};

}  // namespace census
