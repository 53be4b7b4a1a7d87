#pragma once

#include <array>
#include <blockwork/grid.hpp>
#include <blockwork/grids/curvilinear.hpp>
#include <numbers>
#include <optional>
#include <string>
#include <vector>

namespace census {

// The census always has all four axes. One that the input lacks has a single cell.
enum Axis : int { time_axis, depth_axis, y_axis, x_axis };

// Of cells or of blocks: how many there are for each one along time.
inline std::int64_t per_snapshot(const bw::Coords& counts) {
  return counts.product() / counts[time_axis];
}

// Something for each of u and v.
template <class T>
using Components = std::array<T, 2>;

struct Coordinate {
  std::vector<double> values;
  std::string units;
  double metres = 1;  // in one unit of x or y; of a degree, along the equator
};

// The coordinates of the input.
struct Axes {
  std::int64_t snapshots = 0;
  Coordinate time;  // has no values unless every snapshot has one, in the same units
  Coordinate depth{.values = {0}};
  Coordinate y;
  Coordinate x;
  std::string calendar;
  // For each snapshot, as in 2019-02-23T00:00:00. There are none unless the input has a calendar.
  std::vector<std::string> dates;
  bool spherical = false;
  // With 2-D coordinates, the values of `x` and `y` above only count the columns and rows.
  std::optional<bw::CurvilinearGrid> curvilinear;

  bw::Coords shape() const;
  bool periodic() const;  // in x
};

// The `source` attribute of the files that `blockwork synth` writes.
inline constexpr const char* synth_source = "blockwork synth";

inline constexpr double metres_per_degree = 6'371'000.0 * std::numbers::pi / 180;

// What the coordinates imply for each column, row and level, in the words of census.md.
struct Geometry {
  explicit Geometry(Axes coordinates);

  // Sums over the columns before one, so that a run of any length costs one subtraction.
  struct Columns {
    double width = 0;
    double x = 0;    // width times x, or on a sphere times the sine of the longitude
    double cos = 0;  // width times the cosine of the longitude
  };

  Axes axes;
  // On a curvilinear grid, only the sizes of these mean anything, and `width_depth`.
  std::vector<float> ax;  // undefined at an edge
  std::vector<float> ay;
  std::vector<float> cy;
  std::vector<double> width_x;
  std::vector<double> width_y;  // times the cosine of the latitude
  std::vector<double> width_depth;
  std::vector<Columns> before_column;
};

}  // namespace census
