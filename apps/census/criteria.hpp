#pragma once

#include <cstdint>
#include <optional>

namespace census {

// What counts as an eddy: the options of census.md.
struct Criteria {
  int smooth = 2;
  double sigma = 0.2;
  std::optional<double> threshold;
  std::int64_t min_cells = 4;
  bool zero_is_land = false;
};

}  // namespace census
