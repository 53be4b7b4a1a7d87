#pragma once

#include <cstdint>
#include <optional>
#include <vector>

namespace census {

// What counts as an eddy: the options of census.md.
struct Criteria {
  int smooth = 2;
  double sigma = 0.2;
  std::optional<double> threshold;
  std::int64_t min_cells = 4;
  bool zero_is_land = false;
  // The values of --threshold if that is set, or else of --sigma. Each has its own catalog. `sigma`
  // or `threshold` above is the one that admits the most cells.
  std::vector<double> cutoffs{threshold.value_or(sigma)};
  std::optional<std::int64_t> link_gap{};  // that of --gap, if there are --links
};

}  // namespace census
