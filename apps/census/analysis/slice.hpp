#pragma once

#include <cstdint>
#include <vector>

#include "census/analysis/thresholds.hpp"

namespace census {

// All that a block keeps of one level of one snapshot while it waits for the threshold. A candidate
// is a cell whose W is low enough that it may turn out to be a core, as about a fifth of them are.
struct Slice {
  std::vector<std::uint16_t> mask;  // a bit for each cell, set for candidates; rows start new words
  std::vector<float> w;             // of each candidate, and then `lanes` zeros
  std::vector<float> vorticity;     // the same
  Moments moments;
};

}  // namespace census
