// From a model's coordinates to positions: step 1 of the geometry in docs/spec/grids.md.

#include <blockwork/errors.hpp>
#include <blockwork/grids/curvilinear.hpp>
#include <numbers>

#include "io/maps/planes.hpp"

namespace bw {
namespace {

constexpr double max_latitude = 90.001;

// Each step is a loop over all angles, so that the divisions of different ones overlap.
BW_KERNEL void sines(const double* degrees, double shift, std::int64_t count,
                     double* __restrict radians, double* __restrict out) {
  for (std::int64_t i = 0; i < count; ++i) {
    const double angle = degrees[i] + shift;
    radians[i] = (angle - 360 * std::floor(angle / 360 + 0.5)) * (std::numbers::pi / 180);
    out[i] = 1;
  }
  for (int k = 14; k >= 1; --k) {
    const double divisor = 2 * k * (2 * k + 1);
    for (std::int64_t i = 0; i < count; ++i) {
      out[i] = 1 - (out[i] * (radians[i] * radians[i])) / divisor;
    }
  }
  for (std::int64_t i = 0; i < count; ++i) out[i] *= radians[i];
}

void place_on_sphere(const double* x, const double* y, std::int64_t count, Position* out) {
  std::vector<double> room(5 * count);
  const auto sines_of = [&](int slot, const double* degrees, double shift) {
    sines(degrees, shift, count, room.data(), &room[slot * count]);
    return &room[slot * count];
  };
  const double* sin_x = sines_of(1, x, 0);
  const double* cos_x = sines_of(2, x, 90);
  const double* sin_y = sines_of(3, y, 0);
  const double* cos_y = sines_of(4, y, 90);
  for (std::int64_t i = 0; i < count; ++i) {
    out[i] = {cos_y[i] * cos_x[i], cos_y[i] * sin_x[i], sin_y[i]};
  }
}

// The coordinates of a box, and of its neighbors inside the grid. Only those in one tile count.
struct Neighborhood {
  Neighborhood(const Coordinates2D& points, const Box& box)
      : wide(Box{{box.lower[0] - 1, box.lower[1] - 1}, {box.upper[0] + 1, box.upper[1] + 1}}
                 .intersect({{0, 0}, {points.rows, points.columns}})),
        x(wide.cells()),
        y(wide.cells()),
        tile_rows(points.tile_rows > 0 ? points.tile_rows : points.rows) {
    points.read(wide, x.data(), y.data());
  }

  bool is_missing(std::int64_t row, std::int64_t column) const {
    const std::int64_t at = planes.offset(0, row, column);
    const auto repeats = [&](std::int64_t step) {
      return x[at + step] == x[at] && y[at + step] == y[at];
    };
    return !std::isfinite(x[at] + y[at]) || (column > planes.first_column && repeats(-1)) ||
           (column + 1 < planes.end_column() && repeats(1)) ||
           (row % tile_rows != 0 && repeats(-planes.columns)) ||
           ((row + 1) % tile_rows != 0 && repeats(planes.columns));
  }

  Box wide;
  grids::Planes planes{wide};
  std::vector<double> x;
  std::vector<double> y;
  std::int64_t tile_rows;
};

}  // namespace

double sin_degrees(double degrees) {
  double radians = 0;
  double sine = 0;
  sines(&degrees, 0, 1, &radians, &sine);
  return sine;
}

Coordinates2D Coordinates2D::in_memory(std::int64_t rows, std::int64_t columns,
                                       std::vector<double> x, std::vector<double> y) {
  if (std::ssize(x) != rows * columns || std::ssize(y) != rows * columns) {
    throw std::invalid_argument("x and y need a value for each row and column");
  }
  const auto values =
      std::make_shared<std::array<std::vector<double>, 2>>(std::array{std::move(x), std::move(y)});
  const auto read = [values, columns](const Box& box, double* x_out, double* y_out) {
    const std::int64_t count = box.shape()[1];
    for (std::int64_t j = box.lower[0]; j < box.upper[0]; ++j) {
      x_out = std::copy_n(&(*values)[0][j * columns + box.lower[1]], count, x_out);
      y_out = std::copy_n(&(*values)[1][j * columns + box.lower[1]], count, y_out);
    }
  };
  return {.rows = rows, .columns = columns, .read = read};
}

std::vector<Position> Coordinates2D::positions(const Box& box) const {
  if (exact_positions) return exact_positions(box);
  std::vector<Position> result(box.cells());
  if (result.empty()) return result;
  const Neighborhood near(*this, box);
  const std::int64_t count = box.shape()[1];
  Position* out = result.data();
  for (std::int64_t j = box.lower[0]; j < box.upper[0]; ++j, out += count) {
    const double* x = &near.x[near.planes.offset(0, j, box.lower[1])];
    const double* y = &near.y[near.planes.offset(0, j, box.lower[1])];
    if (!metres) place_on_sphere(x, y, count, out);
    for (std::int64_t i = 0; i < count; ++i) {
      if (near.is_missing(j, box.lower[1] + i)) {
        out[i] = {NAN, NAN, NAN};
      } else if (metres) {
        out[i] = {x[i] * (*metres)[0], y[i] * (*metres)[1], 0};
      } else if (std::abs(y[i]) > max_latitude) {
        throw BadInput(
            "y is not a latitude, as it passes 90 degrees; if it is a length, set its units to m "
            "or km");
      } else if (rotation) {
        const auto& [a, b, c] = *rotation;
        const Position p = out[i];
        for (int k = 0; k < 3; ++k) out[i][k] = (p[0] * a[k] + p[1] * b[k]) + p[2] * c[k];
      }
    }
  }
  return result;
}

}  // namespace bw
