#pragma once

// Which cells of one axis lie in a range of a Selection. Every call may throw BadInput.

#include <blockwork/grids/model_grid.hpp>

namespace bw::grids {

// Cells that follow each other. On a closed axis they may go on past its end.
struct IndexRange {
  std::int64_t first = 0;
  std::int64_t count = 0;
};

// A range of depth, y or x. Without one, it holds every value that is not missing.
class Interval {
 public:
  Interval(const Selection& selection, ModelAxes::Axis axis, const ModelAxes& axes);
  bool holds(double value) const;

 private:
  double from_;
  double to_;
  bool is_of_longitudes_;
  double least_step_ = 0;  // of a 1-D coordinate
};

// The shortest that has all the marked cells, or nothing if there are none.
std::optional<IndexRange> range_around(const std::vector<bool>& is_marked, bool is_closed);

// The selected cells of an axis that has a 1-D coordinate.
IndexRange selected_range(const Selection& selection, ModelAxes::Axis axis, const ModelAxes& axes);

}  // namespace bw::grids
