#pragma once

// The eddies of one snapshot and one polarity, as the files hold them.

#include <array>
#include <cstdint>
#include <span>
#include <vector>

namespace contours {

// Whatever comes in twos has the anticyclones first.
inline constexpr std::array polarity_names{"anticyclonic", "cyclonic"};
template <class T>
using ByPolarity = std::array<T, 2>;

// An eddy is a row of floats: these, and then `points` of each Series.
enum Scalar : std::uint8_t {
  longitude,
  latitude,
  longitude_max,
  latitude_max,
  amplitude,
  speed_average,
  inner_contour_height,
  num_contours,
  effective_radius,
  effective_area,
  effective_contour_height,
  effective_contour_shape_error,
  num_point_e,
  speed_radius,
  speed_area,
  speed_contour_height,
  speed_contour_shape_error,
  num_point_s,
  scalar_count,
};

enum Series : std::uint8_t {
  effective_longitudes,
  effective_latitudes,
  speed_longitudes,
  speed_latitudes,
  uavg_profile,
  series_count,
};

struct Eddies {
  std::int64_t points = 0;
  std::vector<float> values{};

  std::int64_t width() const { return scalar_count + series_count * points; }
  std::int64_t count() const { return std::ssize(values) / width(); }
  std::span<const float> row(std::int64_t eddy) const {
    return std::span(values).subspan(eddy * width(), width());
  }
  std::span<const float> series(std::int64_t eddy, Series which) const {
    return row(eddy).subspan(scalar_count + which * points, points);
  }
};

}  // namespace contours
