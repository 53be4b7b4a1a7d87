#include "contours/ring.hpp"

#include <algorithm>
#include <blockwork/kernel.hpp>

namespace contours {
namespace {

// Adds up `term(i)` in eight interleaved sums, which can be vectorized and yet have one order.
[[gnu::always_inline]] inline double sum_of(std::size_t count, const auto& term) {
  constexpr std::size_t lanes = 8;
  std::array<double, lanes> sums{};
  std::size_t first = 0;
  for (; first + lanes <= count; first += lanes) {
#pragma GCC unroll 1
    for (std::size_t i = 0; i < lanes; ++i) sums[i] += term(first + i);
  }
  double sum =
      ((sums[0] + sums[4]) + (sums[1] + sums[5])) + ((sums[2] + sums[6]) + (sums[3] + sums[7]));
  for (; first < count; ++first) sum += term(first);
  return sum;
}

[[gnu::always_inline]] inline double area_of(const double* x, const double* y, std::size_t count) {
  const double closing = x[count - 1] * y[0] - x[0] * y[count - 1];
  const auto cross = [&](std::size_t i) { return x[i] * y[i + 1] - x[i + 1] * y[i]; };
  return std::abs(closing + sum_of(count - 1, cross)) / 2;
}

// In degrees of latitude. Each vertex gets the length of the side that begins at it.
BW_KERNEL void measure_sides(const Lattice& lattice, const Ring& ring, double* __restrict lengths) {
  const double* const x = ring.x.data();
  const double* const y = ring.y.data();
  const auto length = [&](std::size_t from, std::size_t to) {
    const double east = (x[to] - x[from]) * lattice.column_degrees *
                        cos_latitude(lattice.latitude((y[from] + y[to]) / 2));
    const double north = (y[to] - y[from]) * lattice.row_degrees;
    return std::sqrt(east * east + north * north);
  };
  const std::size_t last = ring.size() - 1;
  for (std::size_t i = 0; i < last; ++i) lengths[i] = length(i, i + 1);
  lengths[last] = length(last, 0);
}

// `x` and `y` are scratch space for the projected vertices.
BW_KERNEL Shape fit_circle(const Lattice& lattice, const Ring& ring, double* __restrict x,
                           double* __restrict y) {
  const std::size_t count = ring.size();
  const double* const columns = ring.x.data();
  const double* const rows = ring.y.data();
  const auto mean_of = [count](const auto& term) __attribute__((always_inline)) {
    return sum_of(count, term) / static_cast<double>(count);
  };
  const double column = mean_of([&](std::size_t i) { return columns[i]; });
  const double row = mean_of([&](std::size_t i) { return rows[i]; });
  for (std::size_t i = 0; i < count; ++i) {
    x[i] = (columns[i] - column) * (lattice.column_degrees * metres_per_degree) *
           cos_latitude(lattice.latitude(rows[i]));
    y[i] = (rows[i] - row) * (lattice.row_degrees * metres_per_degree);
  }
  // Once the mean of x is 0, as that of y is, the normal equations have only two unknowns.
  const double mean_x = mean_of([&](std::size_t i) { return x[i]; });
  for (std::size_t i = 0; i < count; ++i) x[i] -= mean_x;
  const double xx = mean_of([&](std::size_t i) { return x[i] * x[i]; });
  const double xy = mean_of([&](std::size_t i) { return x[i] * y[i]; });
  const double yy = mean_of([&](std::size_t i) { return y[i] * y[i]; });
  const double xz = mean_of([&](std::size_t i) { return x[i] * (x[i] * x[i] + y[i] * y[i]); });
  const double yz = mean_of([&](std::size_t i) { return y[i] * (x[i] * x[i] + y[i] * y[i]); });
  const double divisor = 2 * (xx * yy - xy * xy);
  const double a = divisor > 0 ? (xz * yy - yz * xy) / divisor : 0;
  const double b = divisor > 0 ? (yz * xx - xz * xy) / divisor : 0;
  const double radius = std::sqrt(xx + yy + a * a + b * b);

  const double area = area_of(x, y, count);
  for (std::size_t i = 0; i < count; ++i) {
    const double east = x[i] - a;
    const double north = y[i] - b;
    const double ratio = radius / std::sqrt(east * east + north * north);
    x[i] = east * (ratio < 1 ? ratio : 1);
    y[i] = north * (ratio < 1 ? ratio : 1);
  }
  const double circle = std::numbers::pi * radius * radius;
  const double latitude = lattice.latitude(row) + b / metres_per_degree;
  return {lattice.longitude(column) + (mean_x + a) / (metres_per_degree * cos_latitude(latitude)),
          latitude, radius, area, 100 * (circle + area - 2 * area_of(x, y, count)) / circle};
}

}  // namespace

const Ring& RingGeometry::resampled(const Ring& ring, int factor) {
  const std::size_t sides = ring.size();
  lengths_.resize(sides);
  measure_sides(lattice_, ring, lengths_.data());
  const std::size_t count = factor * (sides + 1) - 1;
  const double spacing =
      sum_of(sides, [&](std::size_t i) { return lengths_[i]; }) / static_cast<double>(count);
  // Each side notes the first point on it. Searching for a point's side would mispredict branches.
  first_of_side_.assign(count + 1, 0);
  lines_.resize(sides);
  const double points_per_degree = spacing > 0 ? 1 / spacing : 0;
  double begins = 0;  // in spacings
  for (std::size_t side = 0; side < sides; ++side) {
    const std::size_t next = side + 1 == sides ? 0 : side + 1;
    const double points = lengths_[side] * points_per_degree;
    const double share = points > 0 ? 1 / points : 0;
    lines_[side] = {begins, ring.x[side], ring.y[side], (ring.x[next] - ring.x[side]) * share,
                    (ring.y[next] - ring.y[side]) * share};
    first_of_side_[std::min<std::size_t>(static_cast<std::int64_t>(begins) + 1, count)] =
        static_cast<std::int32_t>(side);
    begins += points;
  }
  resampled_.resize(count);
  std::int32_t side = 0;
  for (std::int64_t i = 0; i < std::ssize(resampled_.x); ++i) {
    side = std::max(side, first_of_side_[i]);
    const Line& line = lines_[side];
    const double along = static_cast<double>(i) - line.begins;
    resampled_.x[i] = line.x + along * line.x_per_point;
    resampled_.y[i] = line.y + along * line.y_per_point;
  }
  return resampled_;
}

Shape RingGeometry::shape_of(const Ring& ring) {
  projected_.resize(ring.size());
  return fit_circle(lattice_, ring, projected_.x.data(), projected_.y.data());
}

Ring simplified(Ring ring, std::size_t count) {
  auto& [x, y] = ring;
  const auto triangle = [&ring](std::size_t i) -> double {
    if (i == 0) return INFINITY;
    const std::size_t next = i + 1 == ring.size() ? 0 : i + 1;
    return std::abs((ring.x[i - 1] - ring.x[i]) * (ring.y[next] - ring.y[i]) -
                    (ring.x[next] - ring.x[i]) * (ring.y[i - 1] - ring.y[i]));
  };
  std::vector<double> areas(ring.size());
  for (std::size_t i = 0; i < ring.size(); ++i) areas[i] = triangle(i);
  while (ring.size() > count) {
    const std::int64_t least = std::min_element(areas.begin() + 1, areas.end()) - areas.begin();
    for (std::vector<double>* values : {&x, &y, &areas}) values->erase(values->begin() + least);
    areas[least - 1] = triangle(least - 1);
    if (least < std::ssize(areas)) areas[least] = triangle(least);
  }
  return ring;
}

}  // namespace contours
