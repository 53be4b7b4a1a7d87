#include "contours/detector.hpp"

#include <fmt/format.h>

#include <blockwork/errors.hpp>

#include "contours/speed.hpp"

namespace contours {
namespace {

constexpr std::int64_t max_contours = UINT16_MAX;  // as many as py-eddy-tracker's format can count
constexpr int rows_ahead = 12;                     // Few hills reach farther north of their peaks.
constexpr int factor_for_speeds = 2;
constexpr int factor_for_measures = 10;

}  // namespace

Detector::Detector(const Lattice& lattice, const Settings& settings)
    : lattice_(lattice),
      settings_(settings),
      height_(lattice),
      speed_(lattice),
      high_pass_(lattice, settings),
      hill_(lattice, height_, settings.step_m, settings.max_cells),
      geometry_(lattice) {}

ByPolarity<Eddies> Detector::detect() {
  high_pass_.apply(height_);
  ByPolarity<Eddies> found{{{settings_.points}, {settings_.points}}};
  for (const bool is_cyclonic : {false, true}) {
    int prefetched_rows = 0;
    for (const Cell peak : hill_.find_peaks(/*keeps_taken=*/is_cyclonic)) {
      for (; prefetched_rows < std::min(peak.row + rows_ahead, lattice_.rows); ++prefetched_rows) {
        for (const Plane* plane : {&height_, &speed_}) plane->prefetch(prefetched_rows);
      }
      const double peak_height = height_.at(peak.row, peak.column);
      hill_.grow(peak);
      if (!find_effective_contour(peak_height)) continue;
      hill_.take(effective_.level);
      add_eddy(peak_height, is_cyclonic ? -1 : 1, found[is_cyclonic ? 1 : 0]);
    }
    for (double& value : height_.values()) value = -value;  // Cyclones are the hills of -h.
  }
  return found;
}

bool Detector::find_effective_contour(double peak_height) {
  auto& [level, ring] = effective_;
  for (level = hill_.lowest_level(); level <= hill_.highest_level(); ++level) {
    const std::int64_t cells = hill_.cells_above(level);
    const auto least_peak = static_cast<double>(level + settings_.min_amplitude_steps);
    if (cells < settings_.min_cells || peak_height < least_peak * settings_.step_m) return false;
    if (hill_.highest_level() - level >= max_contours) {
      throw bw::BadInput(fmt::format(
          "an eddy {:.4g} m high would have over {} contours; give a larger --step, or the "
          "height's true --units",
          peak_height - static_cast<double>(level) * settings_.step_m, max_contours));
    }
    if (hill_.trace(level, ring) == cells &&
        geometry_.shape_of(ring).error_percent <= settings_.max_shape_error_percent) {
      return true;
    }
  }
  return false;
}

// Returns the mean speed along the fastest.
double Detector::follow_contours_inward() {
  fastest_ = innermost_ = effective_;
  double greatest = mean_speed(speed_, geometry_.resampled(effective_.ring, factor_for_speeds));
  mean_speeds_ = {greatest};
  while (innermost_.level < hill_.highest_level()) {
    const std::int64_t cells = hill_.trace(++innermost_.level, innermost_.ring);
    const double mean = mean_speed(speed_, geometry_.resampled(innermost_.ring, factor_for_speeds));
    mean_speeds_.push_back(mean);
    if (cells <= settings_.min_cells || std::isnan(mean) || mean < greatest) continue;
    greatest = mean;
    fastest_ = innermost_;
  }
  return greatest;
}

void Detector::add_eddy(double peak_height, double sign, Eddies& eddies) {
  const double speed = follow_contours_inward();
  const auto measure = [&](const Contour& contour) {
    return geometry_.shape_of(geometry_.resampled(contour.ring, factor_for_measures));
  };
  const auto height_of = [&](const Contour& contour) {
    return static_cast<double>(contour.level) * settings_.step_m;
  };
  const Shape outer = measure(effective_);
  const Shape fast = fastest_.level == effective_.level ? outer : measure(fastest_);
  const Shape inner = measure(innermost_);
  const double turns = lattice_.turns_for(fast.longitude);

  // The values are added in the order of Scalar and Series.
  const auto add = [&](auto... values) {
    (eddies.values.push_back(static_cast<float>(values)), ...);
  };
  add(fast.longitude + turns, fast.latitude, inner.longitude + turns, inner.latitude,
      peak_height - height_of(effective_), speed, sign * height_of(innermost_),
      mean_speeds_.size());
  for (const auto& [contour, shape] : {std::pair(&effective_, outer), std::pair(&fastest_, fast)}) {
    add(shape.radius_m, shape.area_m2, sign * height_of(*contour), shape.error_percent,
        contour->ring.size() + 1);
  }
  const std::size_t points = settings_.points;
  for (const Contour* contour : {&effective_, &fastest_}) {
    const Ring few = simplified(contour->ring, points - 1);
    for (std::size_t i = 0; i < points; ++i)
      add(lattice_.longitude(few.x[i < few.size() ? i : 0]) + turns);
    for (std::size_t i = 0; i < points; ++i) add(lattice_.latitude(few.y[i < few.size() ? i : 0]));
  }
  const std::size_t last = mean_speeds_.size() - 1;
  for (std::size_t i = 0; i < points; ++i) {
    const std::size_t before = i * last / (points - 1);
    const double share =
        static_cast<double>(i * last % (points - 1)) / static_cast<double>(points - 1);
    add(std::lerp(mean_speeds_[before], mean_speeds_[share > 0 ? before + 1 : before], share));
  }
}

}  // namespace contours
