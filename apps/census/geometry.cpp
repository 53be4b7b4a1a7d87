#include "census/geometry.hpp"

#include <cmath>
#include <numbers>

#include "census/kernel.hpp"

namespace census {
namespace {

double radians(double degrees) { return degrees * (std::numbers::pi / 180); }

// The coordinate of each cell's next neighbor less that of its previous one; NaN at an edge.
std::vector<double> spans(const std::vector<double>& values, bool periodic) {
  const double turn = periodic ? std::copysign(360, values.back() - values.front()) : NAN;
  std::vector<double> result(values.size());
  for (std::size_t i = 0; i < values.size(); ++i) {
    const double previous = i > 0 ? values[i - 1] : values.back() - turn;
    const double next = i + 1 < values.size() ? values[i + 1] : values.front() + turn;
    result[i] = next - previous;
  }
  return result;
}

std::vector<float> inverse_spans(const Coordinate& axis, bool periodic) {
  std::vector<float> result;
  for (const double span : spans(axis.values, periodic)) {
    result.push_back(static_cast<float>(1 / (span * axis.metres)));
  }
  return result;
}

std::vector<double> widths(const Coordinate& axis, bool periodic) {
  const std::vector<double>& values = axis.values;
  if (values.size() == 1) return {axis.metres};
  std::vector<double> result = spans(values, periodic);
  if (!periodic) {
    result.front() = 2 * (values[1] - values[0]);
    result.back() = 2 * (values.back() - values[values.size() - 2]);
  }
  for (double& width : result) width = std::abs(width / 2) * axis.metres;
  return result;
}

}  // namespace

Geometry::Geometry(Axes coordinates)
    : axes(std::move(coordinates)),
      ax(inverse_spans(axes.x, axes.periodic())),
      ay(inverse_spans(axes.y, false)),
      width_x(widths(axes.x, axes.periodic())),
      width_y(widths(axes.y, false)),
      width_depth(widths(axes.depth, false)),
      before_column(1) {
  for (std::size_t j = 0; j < width_y.size(); ++j) {
    const double cos = axes.spherical ? std::cos(radians(axes.y.values[j])) : 1;
    cy.push_back(static_cast<float>(1 / cos));
    width_y[j] *= cos;
  }
  for (std::size_t i = 0; i < width_x.size(); ++i) {
    const double x = axes.x.values[i];
    Columns sums = before_column.back();
    sums.width += width_x[i];
    sums.x += width_x[i] * (axes.spherical ? std::sin(radians(x)) : x);
    sums.cos += axes.spherical ? width_x[i] * std::cos(radians(x)) : 0;
    sums.width_again = sums.width;
    before_column.push_back(sums);
  }
  width_x.resize(width_x.size() + lanes);
}

}  // namespace census
