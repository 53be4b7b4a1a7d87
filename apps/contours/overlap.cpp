// A polygon is the signed sum of the trapezoids under its sides. So the area that two share is the
// signed sum of what each pair of trapezoids shares, which needs no clipping and has no special
// cases for sides that touch or coincide.

#include "contours/overlap.hpp"

#include <algorithm>
#include <cmath>

namespace contours {
namespace {

struct Side {
  double west = 0;
  double east = 0;
  double y_at_west = 0;
  double slope = 0;
  double sign = 0;  // 1 if it bounds an anticlockwise polygon from above, and else -1
};

struct Polygon {
  double west = 0;
  double east = 0;
  double south = 0;
  double north = 0;
  double area = 0;
  std::span<const Side> sides;
  std::int32_t index = 0;
};

// They are sorted from south to north, and refer to `sides`.
std::vector<Polygon> polygons_of(const Outlines& outlines, std::vector<Side>& sides) {
  std::vector<Polygon> all;
  const std::size_t points = outlines.points;
  sides.reserve(outlines.values.size() / 2);
  for (std::span rest(outlines.values); !rest.empty(); rest = rest.subspan(2 * points)) {
    const auto x = rest.first(points);
    const auto y = rest.subspan(points, points);
    const std::size_t first = sides.size();
    double area = 0;
    for (std::size_t i = 0; i + 1 < points; ++i) {
      if (x[i] == x[i + 1]) continue;
      const double run = double{x[i + 1]} - x[i];
      const auto [west, east] = run > 0 ? std::pair(i, i + 1) : std::pair(i + 1, i);
      sides.push_back(
          {x[west], x[east], y[west], (double{y[i + 1]} - y[i]) / run, run > 0 ? -1.0 : 1.0});
      area -= run * (double{y[i]} + y[i + 1]) / 2;
    }
    all.push_back({std::ranges::min(x), std::ranges::max(x), std::ranges::min(y),
                   std::ranges::max(y), area, std::span(sides).subspan(first),
                   static_cast<std::int32_t>(all.size())});
  }
  std::ranges::sort(all, {}, &Polygon::south);
  return all;
}

// The signs of a polygon's trapezoids cancel at each x. So of min(a, b) = (a + b - |a - b|) / 2,
// only the last term is left in the sum.
double shared_area(const Polygon& one, const Polygon& other, double other_shift) {
  double sum = 0;
  for (const Side& a : one.sides) {
    for (const Side& b : other.sides) {
      const double b_west = b.west + other_shift;
      const double west = std::max(a.west, b_west);
      const double width = std::min(a.east, b.east + other_shift) - west;
      if (width <= 0) continue;
      const double left =
          (a.y_at_west + a.slope * (west - a.west)) - (b.y_at_west + b.slope * (west - b_west));
      const double right = left + (a.slope - b.slope) * width;
      const double both = std::abs(left) + std::abs(right);
      sum -= a.sign * b.sign * width *
             (left * right >= 0 ? both : (left * left + right * right) / both);
    }
  }
  return sum / 4;
}

}  // namespace

Outlines Outlines::of(const Eddies& eddies) {
  Outlines outlines{eddies.points};
  for (std::int64_t i = 0; i < eddies.count(); ++i) {
    for (const Series which : {effective_longitudes, effective_latitudes})
      std::ranges::copy(eddies.series(i, which), std::back_inserter(outlines.values));
  }
  return outlines;
}

void find_overlaps(const Outlines& earlier, const Outlines& later, std::int32_t snapshots_apart,
                   double min_share, std::vector<Overlap>& overlaps) {
  std::vector<Side> earlier_sides;
  std::vector<Side> later_sides;
  const std::vector<Polygon> olds = polygons_of(earlier, earlier_sides);
  auto next = olds.begin();
  std::vector<Polygon> near;  // a sweep from south to north keeps here those that it has reached
  for (const Polygon& one : polygons_of(later, later_sides)) {
    for (; next != olds.end() && next->south < one.north; ++next) near.push_back(*next);
    std::erase_if(near, [&](const Polygon& old) { return old.north <= one.south; });
    for (const Polygon& old : near) {
      const double apart = one.west - old.west;
      const double shift = apart > 180 ? 360 : apart < -180 ? -360 : 0;
      if (old.west + shift >= one.east || old.east + shift <= one.west || old.south >= one.north)
        continue;
      const double shared = shared_area(one, old, shift);
      const double share = shared / (one.area + old.area - shared);
      if (share > min_share)
        overlaps.push_back({old.index, one.index, snapshots_apart, static_cast<float>(share)});
    }
  }
}

}  // namespace contours
