#pragma once

// Turns what a model stores into eastward and northward velocities at its cells, as grids.md says.

#include "census/input/source.hpp"

namespace census {

// The stored velocities of a row of cells, as plain floats. Each row is aligned, and may be read up
// to two vectors past its end.
struct StoredVelocities {
  // With a stagger, `u` has one more face than there are cells, and `v` has the southern and the
  // northern faces. Without one, only the first of `v` counts.
  const float* u;
  std::array<const float*, 2> v;
  bool is_staggered;
  Components<float> scales;
  Components<float> signs;  // -1 for a component along a 1-D axis that falls
  bool zero_is_land;
  // They are null unless the components lie along a curvilinear grid.
  std::array<const float*, 4> turn;
  std::int64_t turn_row_bytes;
};

// Land becomes undefined.
void cell_velocities(const StoredVelocities& stored, std::int64_t columns, float* east,
                     float* north);

// Three rows of heights. Each is aligned, has a cell on either side, and may be read a whole vector
// further.
struct HeightRow {
  const float* south;
  const float* center;
  const float* north;
  std::int64_t columns;
};

// Multiplies an aligned row of heights by `scale`, and makes land undefined. It does the same to
// at least one cell on either side, and to at most a vector's worth.
void to_metres(float* heights, std::int64_t columns, float scale, bool zero_is_land);

// The geostrophic flow in a row. A factor is gravity over the Coriolis parameter. The second form
// is for a curvilinear grid, and has a factor for each cell.
void geostrophic_velocities(const HeightRow& heights, const RowMetric& metric, float factor,
                            float* east, float* north);
void geostrophic_velocities(const HeightRow& heights, const bw::CurvilinearGrid::Metrics& metrics,
                            bw::CurvilinearGrid::Numbers factors, float* east, float* north);

}  // namespace census
