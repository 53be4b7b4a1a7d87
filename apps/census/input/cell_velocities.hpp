#pragma once

// Turns what a model stores into eastward and northward velocities at its cells, as grids.md says.

#include "census/input/source.hpp"

namespace census {

// The stored velocities of a rectangle of cells, as plain floats. Each row may be read up to a
// whole vector past its end.
struct StoredVelocities {
  // With a stagger, `u` has one more column than the rectangle, and `v` has one more row.
  const float* u;
  const float* v;
  bool is_staggered;
  Components<float> scales;
  Components<float> signs;  // -1 for a component along a 1-D axis that falls
  bool zero_is_land;
  // Of the rectangle's first cell. They are null unless the components lie along a curvilinear
  // grid.
  std::array<const float*, 4> turn;
  std::int64_t turn_stride;
};

// Converts one row of a rectangle that has `columns` columns. Land becomes undefined.
void cell_velocities(const StoredVelocities& stored, std::int64_t row, std::int64_t columns,
                     float* east, float* north);

// A row of heights with a cell on each side, which may be read a whole vector further.
struct HeightRow {
  const float* first;
  std::int64_t stride;  // to the row on its north
  std::int64_t columns;
};

// The geostrophic flow in a row. A factor is gravity over the Coriolis parameter. The second form
// is for a curvilinear grid, and has a factor for each cell.
void geostrophic_velocities(const HeightRow& heights, const RowMetric& metric, float factor,
                            float* east, float* north);
void geostrophic_velocities(const HeightRow& heights, const std::array<const float*, 4>& gradient,
                            const float* factors, float* east, float* north);

}  // namespace census
