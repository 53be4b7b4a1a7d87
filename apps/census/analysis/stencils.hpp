#pragma once

// Steps 2 and 3 of census.md on one row at a time. Every `count` is a multiple of `lanes`.

#include <blockwork/grids/curvilinear.hpp>

#include "census/analysis/slice.hpp"

namespace census {

// A row and its neighbors. `center` is also read one cell past each of its ends.
struct Rows {
  const float* south;
  const float* center;
  const float* north;
};

struct RowMetric {
  const float* ax;
  float ay;
  float cy;
};
void okubo_weiss_row(Rows u, Rows v, RowMetric metric, std::int64_t count, float* w,
                     float* vorticity);

// The same on a curvilinear grid, for any `count`. W is undefined from there to a whole vector.
void okubo_weiss_curvilinear_row(Rows u, Rows v, const bw::CurvilinearGrid::Metrics& metrics,
                                 std::int64_t count, float* w, float* vorticity);

// Adds the defined values of a row.
void add_moments(const float* w, std::int64_t count, Moments& moments);

// Marks and appends the cells with W below `ceiling`, and returns the new end of `out`.
// Here `count` is a multiple of 64.
Candidate* keep_candidates(const float* w, const float* vorticity, std::int64_t count,
                           float ceiling, std::uint64_t* mask, Candidate* out);

}  // namespace census
