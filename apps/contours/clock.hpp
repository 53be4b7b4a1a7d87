#pragma once

// When the snapshots are, and which are missing from the record.

#include <blockwork/grids/model_grid.hpp>

namespace contours {

struct Clock {
  explicit Clock(const bw::ModelAxes& axes);

  // Fills `ticks` and `warning`. Throws bw::BadInput unless dates
  // rise by whole multiples of their usual step, or by more than a track can bridge. Other times
  // need not be durations, so as in the census only their long gaps count, and end every track.
  void count_ticks(const bw::ModelAxes& axes, std::int64_t gap, bool ignores_dates);

  bool has_dates() const { return attributes.contains("units"); }

  // For each snapshot: the days since 1950, or without dates, its index.
  std::vector<double> times;
  bw::Attributes attributes;
  // For each snapshot: its index in a record from which none is missing.
  std::vector<std::int64_t> ticks;
  std::optional<std::string> warning;  // that dates are missing
};

}  // namespace contours
