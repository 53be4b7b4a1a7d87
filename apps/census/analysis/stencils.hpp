#pragma once

// Steps 2 and 3 of census.md on one row at a time.

#include <blockwork/grids/curvilinear.hpp>

#include "census/analysis/slice.hpp"

namespace census {

// A row and its neighbors. They are read up to a multiple of `lanes`, and `center` is also read one
// cell past each of its ends.
struct Rows {
  const float* south;
  const float* center;
  const float* north;
};

// `ax` is undefined from the row's end to a multiple of `lanes`.
struct RowMetric {
  const float* ax;
  float ay;
  float cy;
};

struct RowOutput {
  float* w;       // of every cell, and undefined from the row's end to a multiple of `lanes`
  float ceiling;  // A cell with W below this is a candidate.
  // These are as in a Slice. The last two need room for `lanes` values past the last candidate.
  std::uint16_t* mask;
  float* candidate_w;
  float* candidate_vorticity;
};

// Computes W in a row of `count` cells, and returns the number of its candidates.
std::int64_t okubo_weiss_row(const Rows& u, const Rows& v, const RowMetric& metric,
                             std::int64_t count, const RowOutput& out);
std::int64_t okubo_weiss_row(const Rows& u, const Rows& v,
                             const bw::CurvilinearGrid::Metrics& metrics, std::int64_t count,
                             const RowOutput& out);

// Adds the defined values of a row. `count` is a multiple of `lanes`.
void add_moments(const float* w, std::int64_t count, Moments& moments);

}  // namespace census
