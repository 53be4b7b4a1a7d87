#pragma once

// When the snapshots are, and which are missing from the record.

#include <blockwork/grids/model_grid.hpp>

namespace contours {

struct Clock {
  explicit Clock(const bw::ModelAxes& axes);

  // Fills `ticks`. Throws bw::BadInput unless the times rise by whole multiples of their usual
  // step. Steps that no track can bridge may have any length.
  void count_ticks(const bw::ModelAxes& axes, std::int64_t gap, bool ignores_dates);

  // For each snapshot: the days since 1950, or without dates, its index.
  std::vector<double> times;
  bw::Attributes attributes;
  // For each snapshot: its index in a record from which none is missing.
  std::vector<std::int64_t> ticks;
};

}  // namespace contours
