#pragma once

#include "census/analysis/ghosts.hpp"
#include "census/analysis/thresholds.hpp"
#include "census/criteria.hpp"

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

// One snapshot of a block, with ghosts as far as the grid goes.
struct Field {
  bw::Box bounds;
  Reader& own;
  std::span<const Patch> ghosts;
  const Components<Encoding>& encodings;
  std::int64_t ghost_width = 0;
  // The cells are plain floats, undefined on land. Any other value, even infinite or 0, is sea.
  bool unpacked = false;
};

// As many passes of step 1 as the ghost layer is wide. `out` holds the field's own cells, which
// are smoothed in place.
void smooth_only(const Field& field, const Geometry& geometry, const Components<float*>& out);

// Steps 1 and 2 of census.md: a slice for each level.
std::vector<Slice> okubo_weiss(const Field& field, const Geometry& geometry,
                               const Criteria& criteria);

}  // namespace census
