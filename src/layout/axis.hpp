#pragma once

// A grid is a product of axes, so its geometry is worked out one axis at a time.

#include <algorithm>
#include <blockwork/grid.hpp>

namespace bw {

inline std::int64_t wrap(std::int64_t value, std::int64_t period) {
  if (value >= 0 && value < period) return value;
  return (value % period + period) % period;
}

// One axis of a grid whose defaults are filled in. A position counts blocks along it.
class Axis {
 public:
  Axis(const Grid& grid, int axis)
      : boundaries_(grid.boundaries[axis]),
        cells_(grid.cells[axis]),
        periodic_(grid.periodic[axis]) {}

  std::int64_t lower(std::int64_t position) const {
    return position == 0 ? 0 : boundaries_[position - 1];
  }
  std::int64_t upper(std::int64_t position) const {
    return position == std::ssize(boundaries_) ? cells_ : boundaries_[position];
  }

  bool has(std::int64_t cell) const { return periodic_ || (cell >= 0 && cell < cells_); }
  std::int64_t owner(std::int64_t cell) const {
    return std::ranges::upper_bound(boundaries_, wrap(cell, cells_)) - boundaries_.begin();
  }

 private:
  std::span<const std::int64_t> boundaries_;
  std::int64_t cells_;
  bool periodic_;
};

// Calls `visit` with every index from zero up to `counts`, in C order.
void for_each_index(const Coords& counts, const auto& visit) {
  if (counts.product() == 0) return;
  Coords index = counts;
  for (int axis = 0; axis < counts.size(); ++axis) index[axis] = 0;
  for (int axis = 0; axis >= 0;) {
    visit(index);
    for (axis = counts.size() - 1; axis >= 0 && ++index[axis] == counts[axis]; --axis) {
      index[axis] = 0;
    }
  }
}

}  // namespace bw
