#include "contours/speed.hpp"

#include <blockwork/grids/curvilinear.hpp>
#include <blockwork/kernel.hpp>

namespace contours {
namespace {

constexpr double gravity_m_s2 = 9.807;
constexpr double earth_rotation_per_s = 7.2921e-5;
constexpr int reach = Plane::margin_rows;

// The change of height from one cell to the next along the axis on which neighbors lie `stride`
// apart. Land is NaN, and so is any difference that takes it in.
BW_KERNEL void differences(const double* cells, std::int64_t stride, int count,
                           double* __restrict out) {
  for (int i = 0; i < count; ++i) {
    const auto across = [&](int k) { return cells[i + k * stride] - cells[i - k * stride]; };
    const auto first_defined = [](double one, double other) { return one == one ? one : other; };
    const double one = across(1);
    const double two = across(2);
    const double three = across(3);
    double best = first_defined(cells[i + stride] - cells[i], cells[i] - cells[i - stride]);
    best = first_defined(one * 0.5, best);
    best = first_defined((8 * one - two) * (1.0 / 12), best);
    best = first_defined((45 * one - 9 * two + three) * (1.0 / 60), best);
    out[i] =
        first_defined((672 * one - 168 * two + 32 * three - 3 * across(4)) * (1.0 / 840), best);
  }
}

double interpolate_beside_land(const std::array<double, 4>& corners, double east, double north) {
  const std::array weights{(1 - east) * (1 - north), east * (1 - north), (1 - east) * north,
                           east * north};
  double sum = 0;
  double weight = 0;
  for (std::size_t i = 0; i < corners.size(); ++i) {
    if (std::isnan(corners[i])) continue;
    sum += weights[i] * corners[i];
    weight += weights[i];
  }
  return sum / weight;
}

}  // namespace

void geostrophic_speed(const Lattice& lattice, const Plane& height, Plane& speed) {
  const int columns = lattice.columns;
  std::vector<double> wrapped(columns + 2 * reach);
  std::vector<double> eastward(columns);
  std::vector<double> northward(columns);
  for (int row = 0; row < lattice.rows; ++row) {
    for (int i = -reach; i < columns + reach; ++i) wrapped[i + reach] = height.at(row, i);
    differences(&wrapped[reach], 1, columns, eastward.data());
    differences(height.row(row), height.width(), columns, northward.data());
    const double latitude = lattice.latitude(row);
    const double coriolis = 2 * earth_rotation_per_s * std::abs(bw::sin_degrees(latitude));
    // Rounding may leave the equator's row a little beside it.
    const bool is_equator = std::abs(latitude) < 0.01 * lattice.row_degrees;
    const double factor = is_equator ? NAN : gravity_m_s2 / (coriolis * metres_per_degree);
    const double per_column = factor / (lattice.column_degrees * cos_latitude(latitude));
    const double per_row = factor / lattice.row_degrees;
    double* const out = speed.row(row);
    for (int i = 0; i < columns; ++i) {
      const double u = northward[i] * per_row;
      const double v = eastward[i] * per_column;
      out[i] = std::isnan(wrapped[i + reach]) ? NAN : std::sqrt(u * u + v * v);
    }
  }
}

BW_KERNEL double mean_speed(const Plane& speed, const Ring& points) {
  double sum = 0;
  int count = 0;
  for (std::size_t i = 0; i < points.size(); ++i) {
    const double left = std::floor(points.x[i]);
    const double bottom = std::floor(points.y[i]);
    const double east = points.x[i] - left;
    const double north = points.y[i] - bottom;
    const auto column = static_cast<int>(left);
    const auto row = static_cast<int>(bottom);
    const double* const western = &speed.values()[speed.index(row, column)];
    const double* const eastern = &speed.values()[speed.index(row, column + 1)];
    const std::array corners{*western, *eastern, western[speed.width()], eastern[speed.width()]};
    const double lower = corners[0] + east * (corners[1] - corners[0]);
    const double upper = corners[2] + east * (corners[3] - corners[2]);
    double value = lower + north * (upper - lower);
    if (std::isnan(value)) [[unlikely]] {
      value = interpolate_beside_land(corners, east, north);
      if (std::isnan(value)) continue;
    }
    sum += value;
    ++count;
  }
  return sum / count;
}

}  // namespace contours
