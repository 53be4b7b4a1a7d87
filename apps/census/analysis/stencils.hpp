#pragma once

// Steps 2 and 3 of census.md on one row at a time.

#include <blockwork/grids/curvilinear.hpp>

#include "census/analysis/slice.hpp"
#include "census/geometry.hpp"

namespace census {

// A row and its neighbors, all aligned. They are read up to a multiple of `lanes`, and `center` is
// also read for `lanes` cells past each of its ends.
struct Rows {
  const float* south;
  const float* center;
  const float* north;
};

// Rows of W that wait to be added to the moments. Each is padded to a multiple of `lanes`. A cell
// without a W has -0, which no W can be.
struct PendingW {
  float* values;     // aligned, with room for `lanes` more than are written
  float* vorticity;  // aligned room for one row
  std::int64_t count = 0;
  std::int64_t defined = 0;
};

// Computes W in a row of `count` cells, and appends the results. A cell with W below `ceiling`,
// which is not positive, is a candidate. The metric's `ax` must be undefined past the row's end.
void okubo_weiss_row(const Rows& u, const Rows& v, const RowMetric& metric, std::int64_t count,
                     float ceiling, PendingW& pending, CandidateCursor& candidates);
void okubo_weiss_row(const Rows& u, const Rows& v, const bw::CurvilinearGrid::Metrics& metrics,
                     std::int64_t count, float ceiling, PendingW& pending,
                     CandidateCursor& candidates);

// Adds the pending values, and leaves none.
void add_moments(PendingW& pending, Moments& moments);

}  // namespace census
