#pragma once

#include "census/analysis/feed.hpp"
#include "census/analysis/slice.hpp"
#include "census/criteria.hpp"

namespace census {

// As many passes of step 1 as the ghost layer is wide. `out` holds the field's own cells, which
// are smoothed in place.
void smooth_only(const Field& field, const Geometry& geometry, const Components<float*>& out);

// Steps 1 and 2 of census.md: a slice for each level.
std::vector<Slice> okubo_weiss(const Field& field, const Geometry& geometry,
                               const Criteria& criteria);

}  // namespace census
