#pragma once

#include <cstdint>
#include <vector>

#include "census/analysis/thresholds.hpp"

namespace census {

// A cell whose W is low enough that it may turn out to be a core.
struct Candidate {
  float w;
  float vorticity;
};

// All that a block keeps of one level of one snapshot, which is about a fifth of its cells.
struct Slice {
  std::vector<std::uint64_t> mask;  // a bit for each cell, set for candidates; rows start new words
  std::vector<Candidate> candidates;
  Moments moments;
};

}  // namespace census
