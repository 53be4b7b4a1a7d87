#pragma once

// Sets of cells as lists of runs, which is the form in which they are labelled. The work then
// follows the number of runs and not the number of cells. Link with Blockwork::algorithms.

#include <blockwork/grid.hpp>
#include <span>
#include <utility>

namespace bw {

// Consecutive cells of one row, from `begin` up to but not including `end`, as offsets in a
// RunLayout. In a list of runs the offsets rise, and no two runs overlap.
struct LabelRun {
  static constexpr std::uint32_t no_component = UINT32_MAX;

  std::uint32_t begin = 0;
  std::uint32_t end = 0;
  std::uint32_t kind = 0;                  // cells of different kinds never connect
  std::uint32_t component = no_component;  // set by the library

  std::uint32_t cells() const { return end - begin; }
};

// Gives each cell of a box an offset. The order is C order, but one offset is left unused at the
// end of every axis. So the neighbors of a cell are always at the same distances from it, and a
// step over the edge of the box never lands on a cell.
class RunLayout {
 public:
  // Throws BadInput if the offsets need more than 32 bits, or a row more than 31.
  explicit RunLayout(const Box& box);

  const Box& box() const { return box_; }
  // Rows lie along the last axis that is longer than one cell.
  int row_axis() const { return row_axis_; }
  std::uint32_t row_cells() const { return box_.upper[row_axis_] - box_.lower[row_axis_]; }
  std::uint32_t stride(int axis) const { return strides_[axis]; }

  // Cells have the coordinates of the whole grid. Neither call checks that it is inside the box.
  std::uint32_t offset(const Coords& cell) const;
  Coords cell_at(std::uint32_t offset) const;

  // Calls `visit(const Coords& first_cell, std::uint32_t offset)` for each row, in order.
  void for_each_row(const auto& visit) const {
    if (box_.cells() == 0) return;
    for (Coords cell = box_.lower;;) {
      visit(std::as_const(cell), offset(cell));
      int axis = row_axis_ - 1;
      for (; axis >= 0 && ++cell[axis] == box_.upper[axis]; --axis) cell[axis] = box_.lower[axis];
      if (axis < 0) return;
    }
  }

  // Calls `visit(std::size_t index, const Coords& first_cell)` for each run, in order.
  void for_each_run(std::span<const LabelRun> runs, const auto& visit) const {
    const std::int64_t first_column = box_.lower[row_axis_];
    for (std::size_t index = 0; index < runs.size();) {
      Coords cell = cell_at(runs[index].begin);
      const std::uint32_t row_begin = runs[index].begin - (cell[row_axis_] - first_column);
      const std::uint32_t row_end = row_begin + row_cells();
      do {
        cell[row_axis_] = first_column + (runs[index].begin - row_begin);
        visit(index, std::as_const(cell));
      } while (++index < runs.size() && runs[index].begin < row_end);
    }
  }

 private:
  Box box_;
  int row_axis_ = 0;
  std::array<std::uint32_t, max_axes> strides_{};
};

}  // namespace bw
