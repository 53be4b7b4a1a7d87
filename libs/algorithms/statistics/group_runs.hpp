#pragma once

// Divides a box of cells into the runs that a reduction adds up: parts of rows in one group.

#include <blockwork/algorithms/reduce.hpp>

namespace bw::statistics {

// The offset in a box's array of the cell that stands for `cell`: an axis of length 1 is broadcast.
inline std::int64_t broadcast_offset(const Box& box, Coords cell) {
  for (int axis = 0; axis < cell.size(); ++axis) {
    if (box.upper[axis] - box.lower[axis] == 1) cell[axis] = box.lower[axis];
  }
  return Values::offset_in(box, cell);
}

struct Run {
  std::int32_t group = 0;
  std::int64_t offset = 0;  // in the box of the result, of what its first cell bears on
  const Coords& row;        // the first cell of its row
  std::size_t begin = 0;    // in that row
};

// Calls `visit(const Run&, std::span<const T> cells)` for each run. `groups` may be null.
void for_each_run(const Values& values, const Box& cells, const Array<std::int32_t>* groups,
                  const Box& result, bool reduces_rows, const auto& visit) {
  values.for_each_row(cells, [&](const Coords& first, auto row) {
    const std::int64_t offset = broadcast_offset(result, first);
    if (groups == nullptr) return visit(Run{0, offset, first, 0}, row);
    const Box& box = groups->box();
    const std::int32_t* group = &groups->values()[broadcast_offset(box, first)];
    const int last = first.size() - 1;
    const bool is_constant = box.upper[last] - box.lower[last] == 1;
    for (std::size_t begin = 0, end = 0; begin < row.size(); begin = end) {
      end = is_constant ? row.size() : begin + 1;
      while (end < row.size() && group[end] == group[begin]) ++end;
      if (group[begin] < 0) continue;
      const auto along_row = static_cast<std::int64_t>(reduces_rows ? 0 : begin);
      visit(Run{group[begin], offset + along_row, first, begin}, row.subspan(begin, end - begin));
    }
  });
}

}  // namespace bw::statistics
