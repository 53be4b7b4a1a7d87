#pragma once

// The settings of docs/spec/contours.md, with those of AVISO's META atlas as the defaults.

#include <cstdint>

namespace contours {

struct Settings {
  double wavelength_km = 700;
  int filter_order = 1;
  double step_m = 0.002;
  double max_shape_error_percent = 70;
  std::int64_t min_cells = 5;
  std::int64_t max_cells = 1000;
  std::int64_t min_amplitude_steps = 2;
  int points = 20;  // of each stored contour and profile

  double min_overlap_percent = 5;
  std::int64_t gap = 4;  // the most snapshots in a row in which a track's eddy may be missed
  std::int64_t min_length = 10;
};

}  // namespace contours
