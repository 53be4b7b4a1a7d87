// A polygon is the signed sum of the trapezoids under its sides. So the area that two share is the
// signed sum of what each pair of trapezoids shares, which needs no clipping and has no special
// cases for sides that touch or coincide.

#include "contours/overlap.hpp"

#include <algorithm>
#include <blockwork/kernel.hpp>
#include <cfloat>
#include <cmath>
#include <numeric>
#include <string>

namespace contours {
namespace {

using Sides = Polygons::Sides;

constexpr double rounding_share = 1e-9;  // The terms of two that are apart cancel only this well.

// The signs of a polygon's trapezoids cancel at each x. So of min(a, b) = (a + b - |a - b|) / 2,
// only the last term is left in the sum.
BW_KERNEL double shared_area(std::span<const Sides> one, double shift,
                             std::span<const Sides> other) {
  Sides::Values sums{};
  for (const Sides& a : one) {
    for (std::size_t i = 0; i < Sides::count && a.sign[i] != 0; ++i) {
      const double a_west = a.west[i] + shift;
      const double a_east = a.east[i] + shift;
      const double a_y = a.y_at_west[i];
      const double a_slope = a.slope[i];
      const double a_sign = a.sign[i];
      for (const Sides& b : other) {
#pragma GCC unroll 1
        for (std::size_t k = 0; k < Sides::count; ++k) {
          const double b_west = b.west[k];
          const double b_east = b.east[k];
          const double west = a_west > b_west ? a_west : b_west;
          const double span = (a_east < b_east ? a_east : b_east) - west;
          const double width = (span + std::abs(span)) / 2;  // 0 if the sides share no x
          const double left =
              (a_y + a_slope * (west - a_west)) - (b.y_at_west[k] + b.slope[k] * (west - b_west));
          const double right = left + (a_slope - b.slope[k]) * width;
          // This is twice the mean distance between the sides. The product counts if they cross.
          const double both = std::abs(left) + std::abs(right);
          const double apart = both - (std::abs(left * right) - left * right) / (both + DBL_MIN);
          sums[k] -= a_sign * b.sign[k] * width * apart;
        }
      }
    }
  }
  return std::accumulate(sums.begin(), sums.end(), 0.0) / 4;
}

// The whole turns that bring a longitude near another.
float turns_toward(float longitude, float other) {
  const float apart = other - longitude;
  return apart > 180 ? 360.0F : apart < -180 ? -360.0F : 0.0F;
}

// Marks the ranges of longitudes that meet the given one.
BW_KERNEL void mark_meeting(float west, float east, const float* wests, const float* easts,
                            std::span<char> marks) {
  char* __restrict const out = marks.data();
  for (std::size_t i = 0; i < marks.size(); ++i) {
    const float shift = turns_toward(west, wests[i]);
    out[i] = static_cast<char>((wests[i] <= east + shift) & (easts[i] >= west + shift));
  }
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

Polygons::Polygons(const Outlines& outlines)
    : groups_((outlines.points - 1 + Sides::count - 1) / Sides::count) {
  const std::size_t points = outlines.points;
  const auto half = [&](std::size_t index) {
    return std::span(outlines.values).subspan(index * points, points);
  };
  std::vector<std::pair<float, std::size_t>> order(outlines.values.size() / (2 * points));
  for (std::size_t i = 0; i < order.size(); ++i) order[i] = {std::ranges::min(half(2 * i + 1)), i};
  std::ranges::sort(order);
  sides_.reserve(order.size() * groups_);
  for (const auto& [south, index] : order) {
    indices_.push_back(static_cast<std::int32_t>(index));
    add(half(2 * index), half(2 * index + 1));
  }
}

void Polygons::add(std::span<const float> x, std::span<const float> y) {
  west_.push_back(std::ranges::min(x));
  east_.push_back(std::ranges::max(x));
  south_.push_back(std::ranges::min(y));
  north_.push_back(std::ranges::max(y));
  greatest_height_ = std::max(greatest_height_, north_.back() - south_.back());
  double& area = areas_.emplace_back();
  const std::size_t first = sides_.size();
  sides_.resize(first + groups_);
  for (std::size_t i = 0, used = 0; i + 1 < x.size(); ++i) {
    if (x[i] == x[i + 1]) continue;
    const double run = double{x[i + 1]} - x[i];
    const std::size_t west = run > 0 ? i : i + 1;
    Sides& sides = sides_[first + used / Sides::count];
    const std::size_t k = used++ % Sides::count;
    sides.west[k] = x[west];
    sides.east[k] = std::max(x[i], x[i + 1]);
    sides.y_at_west[k] = y[west];
    sides.slope[k] = (double{y[i + 1]} - y[i]) / run;
    sides.sign[k] = run > 0 ? -1 : 1;
    area -= run * (double{y[i]} + y[i + 1]) / 2;
  }
}

void Polygons::find_overlaps(const Polygons& earlier, std::int32_t snapshots_apart,
                             double min_share, std::vector<Overlap>& overlaps) const {
  std::string marks;
  for (std::size_t i = 0; i < indices_.size(); ++i) {
    const auto place_of = [&](float south) -> std::size_t {
      return std::ranges::lower_bound(earlier.south_, south) - earlier.south_.begin();
    };
    const std::size_t first = place_of(south_[i] - earlier.greatest_height_);
    marks.resize(place_of(north_[i]) - first);
    mark_meeting(west_[i], east_[i], earlier.west_.data() + first, earlier.east_.data() + first,
                 marks);
    for (std::size_t at = marks.find('\1'); at != std::string::npos;
         at = marks.find('\1', at + 1)) {
      const std::size_t k = first + at;
      if (earlier.north_[k] <= south_[i]) continue;
      const double shared =
          shared_area(sides_of(i), turns_toward(west_[i], earlier.west_[k]), earlier.sides_of(k));
      const double share = shared / (areas_[i] + earlier.areas_[k] - shared);
      if (share > std::max(min_share, rounding_share))
        overlaps.push_back(
            {earlier.indices_[k], indices_[i], snapshots_apart, static_cast<float>(share)});
    }
  }
}

}  // namespace contours
