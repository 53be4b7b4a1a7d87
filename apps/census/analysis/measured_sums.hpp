#pragma once

// What the census keeps of a variable of --measure, from a run of cores up to a whole eddy. Lists
// of these have an entry for each variable of the first run or eddy, then of the second, and so on.

#include <algorithm>

#include "census/catalog.hpp"

namespace census {

// Over the cells in which the variable is not missing.
struct MeasuredSums {
  double weight = 0;
  double sum = 0;  // of weight times value
  double min = INFINITY;
  double max = -INFINITY;

  void add(const MeasuredSums& other, double times = 1) {
    weight += times * other.weight;
    sum += times * other.sum;
    min = std::min(min, other.min);
    max = std::max(max, other.max);
  }

  Summary summary() const {
    return min <= max ? Summary{sum / weight, min, max} : Summary{NAN, NAN, NAN};
  }
};

}  // namespace census
