#pragma once

#include <array>
#include <blockwork/grid.hpp>
#include <blockwork/grids/model_grid.hpp>
#include <vector>

namespace census {

using Axes = bw::ModelAxes;
using Coordinate = bw::Coordinate1D;
using bw::metres_per_degree;
using bw::ModelField;
using bw::ModelGrid;
using bw::Orientation;

// The census always has all four axes. One that the input lacks has a single cell.
using Axis = bw::ModelAxes::Axis;
using enum bw::ModelAxes::Axis;

// Of cells or of blocks: how many there are for each one along time.
inline std::int64_t per_snapshot(const bw::Coords& counts) {
  return counts.product() / counts[time_axis];
}

// Something for each of u and v.
template <class T>
using Components = std::array<T, 2>;

// The `source` attribute of the files that `blockwork synth` writes.
inline constexpr const char* synth_source = "blockwork synth";

// What scales the differences in a row of a rectilinear grid.
struct RowMetric {
  const float* ax;  // It is read up to a whole vector past the row's end.
  float ay;
  float cy;
};

// What the coordinates imply for each column, row and level, in the words of census.md.
struct Geometry {
  explicit Geometry(Axes coordinates);

  // Sums over the columns before one, so that a run of any length costs one subtraction.
  struct alignas(32) Columns {
    double width = 0;
    double x = 0;            // width times x, or on a sphere times the sine of the longitude
    double cos = 0;          // width times the cosine of the longitude
    double width_again = 0;  // so that these are one vector, of which this lane gives y
  };

  Axes axes;
  // On a curvilinear grid, only the sizes of these mean anything, and `width_depth`.
  std::vector<float> ax;  // undefined at an edge
  std::vector<float> ay;
  std::vector<float> cy;
  std::vector<double> width_x;  // and then `lanes` zeros, for kernels that read whole vectors
  std::vector<double> width_y;  // times the cosine of the latitude
  std::vector<double> width_depth;
  std::vector<Columns> before_column;
};

}  // namespace census
