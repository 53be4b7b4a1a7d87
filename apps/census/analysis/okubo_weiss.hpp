#pragma once

#include "census/analysis/feed.hpp"
#include "census/analysis/slice.hpp"
#include "census/criteria.hpp"

namespace census {

// As many passes of step 1 as the ghost layer is wide. `out` holds the field's own cells, which
// are smoothed in place.
void smooth_only(const Field& field, const Geometry& geometry, const Components<float*>& out);

// Steps 1 and 2 of census.md: a slice for each level of each field. The fields have the same rows
// and columns, and are swept in step, so that they share the metrics of a curvilinear grid while
// those are in the processor's cache.
std::vector<Slice> okubo_weiss(std::span<const Field> fields, const Geometry& geometry,
                               const Criteria& criteria);

}  // namespace census
