#pragma once

#include <algorithm>
#include <blockwork/detail/tile_map.hpp>
#include <blockwork/grid.hpp>
#include <blockwork/grids/seam.hpp>
#include <blockwork/kernel.hpp>
#include <stdexcept>

namespace bw::grids {

// A box seen as a stack of rectangles, along its last two axes.
struct Planes {
  explicit Planes(const Box& box) {
    const int axes = box.lower.size();
    if (axes < 2) throw std::invalid_argument("a field on a model grid has at least two axes");
    first_row = box.lower[axes - 2];
    first_column = box.lower[axes - 1];
    if (box.cells() == 0) return;
    rows = box.upper[axes - 2] - first_row;
    columns = box.upper[axes - 1] - first_column;
    count = box.cells() / (rows * columns);
  }

  std::int64_t end_row() const { return first_row + rows; }
  std::int64_t end_column() const { return first_column + columns; }
  std::int64_t offset(std::int64_t plane, std::int64_t row, std::int64_t column) const {
    return (plane * rows + row - first_row) * columns + column - first_column;
  }

  std::int64_t count = 0;
  std::int64_t first_row = 0;
  std::int64_t first_column = 0;
  std::int64_t rows = 0;
  std::int64_t columns = 0;
};

// Puts the values of a patch's cells at its points in an array over `box`. Both have the same
// planes.
template <class T>
void copy_patch(const detail::TilePatch& patch, std::span<const T> of_cells, const Box& box,
                std::span<T> out) {
  const Planes from(patch.cells());
  const Planes points(patch.points);
  const Planes to(box);
  for (std::int64_t k = 0; k < to.count; ++k) {
    for (std::int64_t j = points.first_row; j < points.end_row(); ++j) {
      for (std::int64_t i = points.first_column; i < points.end_column(); ++i) {
        const auto [row, column] = patch.cell_at(j, i);
        out[to.offset(k, j, i)] = of_cells[from.offset(k, row, column)];
      }
    }
  }
}

// Divides what lies in a grid, and at least `margin` cells inside `box`, into rectangles that do
// not cross the seam. Calls `visit(inside, for_each_row)` with each one's place in the grid.
// `for_each_row(act)` calls `act(offset, row)` for each of its rows in each plane, where `offset`
// counts cells through `box`, and `row` counts from the rectangle's first.
void for_each_rectangle(const Box& box, std::int64_t margin, std::int64_t rows,
                        std::int64_t columns, bool periodic, const auto& visit) {
  const Planes planes(box);
  const std::int64_t south = std::max<std::int64_t>(planes.first_row + margin, 0);
  const std::int64_t north = std::min(planes.end_row() - margin, rows);
  if (south >= north) return;
  const auto visit_stretch = [&](std::int64_t column, std::int64_t inside, std::int64_t count) {
    visit(Box{{south, inside}, {north, inside + count}}, [&](const auto& act) {
      for (std::int64_t j = south; j < north; ++j) {
        for (std::int64_t k = 0; k < planes.count; ++k) act(planes.offset(k, j, column), j - south);
      }
    });
  };
  for_each_stretch(planes.first_column + margin, planes.end_column() - margin, columns, periodic,
                   visit_stretch);
}

// Whether `holds` for one of the strips of rows that cover a plane. It reads no further than that.
bool any_strip(std::int64_t rows, const auto& holds) {
  constexpr std::int64_t max_rows_at_once = 256;
  for (std::int64_t first = 0, end = 0; first < rows; first = end) {
    end = std::min(first + std::clamp<std::int64_t>(first, 1, max_rows_at_once), rows);
    if (holds(first, end)) return true;
  }
  return false;
}

}  // namespace bw::grids
