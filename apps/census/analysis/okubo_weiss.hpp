#pragma once

#include "census/analysis/ghosts.hpp"
#include "census/analysis/slice.hpp"
#include "census/criteria.hpp"

namespace census {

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
