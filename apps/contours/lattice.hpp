#pragma once

// A grid that is regular in degrees, and values on it.

#include <array>
#include <cmath>
#include <cstdint>
#include <numbers>
#include <optional>
#include <vector>

namespace contours {

inline constexpr double earth_radius_m = 6'370'997;
inline constexpr double radians_per_degree = std::numbers::pi / 180;
inline constexpr double metres_per_degree = earth_radius_m * radians_per_degree;

// The cosine of a latitude in degrees, by Taylor's series. Unlike std::cos, it has the same bits on
// every processor, and loops that call it can be vectorized.
inline double cos_latitude(double degrees) {
  const double square = (degrees * radians_per_degree) * (degrees * radians_per_degree);
  double sum = 1;
#pragma GCC unroll 9
  for (int n = 18; n > 0; n -= 2) sum = 1 - sum * (square * (1.0 / (n * (n - 1))));
  return sum;
}

// Its rows go north and its columns go east, whichever way the files have them.
struct Lattice {
  int rows = 0;
  int columns = 0;
  double south = 0;  // the centre of the first cell
  double west = 0;
  double row_degrees = 0;
  double column_degrees = 0;
  bool is_periodic = false;
  std::optional<double> least_longitude{};  // -180 or 0, if the files' longitudes wrap there

  double latitude(double row) const { return south + row * row_degrees; }
  double longitude(double column) const { return west + column * column_degrees; }
  // The whole turns that bring a longitude into the range that the files use.
  double turns_for(double longitude) const {
    return least_longitude ? -360 * std::floor((longitude - *least_longitude) / 360) : 0;
  }
};

// A value for each cell, which is NaN on land. Land surrounds a regional grid: there are rows of it
// to the south and the north, and one column of it joins the eastern edge to the western. So every
// plane wraps, and no reader needs to test for an edge.
class Plane {
 public:
  static constexpr int margin_rows = 4;  // as far as the widest difference reaches

  explicit Plane(const Lattice& lattice)
      : width_(lattice.columns + (lattice.is_periodic ? 0 : 1)),
        values_(static_cast<std::size_t>(lattice.rows + 2 * margin_rows) * width_, NAN) {}

  int width() const { return width_; }

  // The column may lie up to one turn outside the grid.
  std::int64_t index(int row, int column) const {
    column += column < 0 ? width_ : column >= width_ ? -width_ : 0;
    return std::int64_t{row + margin_rows} * width_ + column;
  }
  double at(int row, int column) const { return values_[index(row, column)]; }
  double* row(int row) { return &values_[index(row, 0)]; }
  const double* row(int row) const { return &values_[index(row, 0)]; }
  void prefetch(int row) const {
    constexpr int per_cache_line = 8;
    for (int i = 0; i < width_; i += per_cache_line) __builtin_prefetch(this->row(row) + i, 0, 2);
  }
  std::vector<double>& values() { return values_; }
  const std::vector<double>& values() const { return values_; }

 private:
  int width_;
  std::vector<double> values_;
};

}  // namespace contours
