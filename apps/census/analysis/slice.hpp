#pragma once

#include <cstdint>
#include <vector>

#include "census/analysis/thresholds.hpp"

namespace census {

// A slice is one level of one snapshot, and this is all that a block keeps of it while it waits for
// the threshold. A core is a cell whose Okubo-Weiss parameter W is below that threshold. A
// candidate is a cell that may still turn out to be one, as about a fifth of all cells are.
struct Slice {
  std::vector<std::uint16_t> mask;  // a bit for each cell, set for candidates; rows start new words
  std::vector<float> w;             // of each candidate, and then `lanes` zeros
  std::vector<float> vorticity;     // the same
  Moments moments;
};

}  // namespace census
