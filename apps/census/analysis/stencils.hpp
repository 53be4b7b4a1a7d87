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

// Where the results of the next row go.
struct RowOutput {
  float* w;  // aligned; of each group of `lanes` cells that has sea; undefined past the row's end
  // These are as in a Slice. The last two need room for `lanes` values past the last candidate.
  std::uint16_t* mask;
  float* candidate_w;
  float* candidate_vorticity;
};

// Computes W in a row of `count` cells, and moves `out` past its results. A cell with W below
// `ceiling` is a candidate. The metric's `ax` must be undefined past the row's end.
void okubo_weiss_row(const Rows& u, const Rows& v, const RowMetric& metric, std::int64_t count,
                     float ceiling, RowOutput& out);
void okubo_weiss_row(const Rows& u, const Rows& v, const bw::CurvilinearGrid::Metrics& metrics,
                     std::int64_t count, float ceiling, RowOutput& out);

// Adds the defined values of `w`. `count` is a multiple of `lanes`.
void add_moments(const float* w, std::int64_t count, Moments& moments);

}  // namespace census
