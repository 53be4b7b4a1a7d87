#include "grids/cell_positions.hpp"

#include "grids/planes.hpp"

namespace bw::grids {

CellPositions::CellPositions(Coordinates2D points, Stagger stagger, std::int64_t columns)
    : points_(std::move(points)), stagger_(stagger), columns_(columns) {
  if (points_.rows < 1 || points_.columns < 1 || columns < 1) {
    throw std::invalid_argument("a curvilinear grid has at least one row and one column");
  }
  find_seam();
}

// Models repeat no column at the seam, or the first after the last, or one at each end.
void CellPositions::find_seam() {
  const std::int64_t rows = points_.rows;
  const std::int64_t count = points_.columns;
  if (count < 3) return;
  const std::vector<Position> west = points_.positions({{0, 0}, {rows, 3}});
  const std::vector<Position> east = points_.positions({{0, count - 2}, {rows, count}});
  for (const auto& [first, repeated_at_end] : {std::pair{0, 0}, {0, 1}, {1, 1}}) {
    std::int64_t closed_rows = 0;
    for (std::int64_t j = 0; j < rows; ++j) {
      const Position& start = west[3 * j + first];
      const Position step = difference(west[3 * j + first + 1], start);
      const Position gap = difference(difference(start, east[2 * j + 1 - repeated_at_end]), step);
      closed_rows += 4 * dot(gap, gap) < dot(step, step) ? 1 : 0;
    }
    if (4 * closed_rows < rows) continue;
    periodic_ = true;
    first_column_ = first;
    columns_ = count - first - repeated_at_end;
    return;
  }
}

std::vector<Position> CellPositions::wrapped_points(const Box& box) const {
  const Planes out(box);
  std::vector<Position> result(box.cells(), {NAN, NAN, NAN});
  const std::int64_t south = std::max<std::int64_t>(out.first_row, 0);
  const std::int64_t north = std::min(out.end_row(), points_.rows);
  const auto copy = [&](std::int64_t column, std::int64_t inside, std::int64_t count) {
    const std::int64_t west = first_column_ + inside;
    const std::vector<Position> part = points_.positions({{south, west}, {north, west + count}});
    for (std::int64_t j = south; j < north; ++j) {
      std::copy_n(&part[(j - south) * count], count, &result[out.offset(0, j, column)]);
    }
  };
  for_each_stretch(out.first_column, out.end_column(), periodic_ ? columns_ : points_.columns,
                   periodic_, copy);
  return result;
}

std::vector<Position> CellPositions::of(const Box& cells) const {
  if (stagger_ == Stagger::none) return wrapped_points(cells);
  Box box = cells;
  box.lower[1] += first_face(stagger_);
  box.upper[1] += first_face(stagger_) + 1;
  const std::vector<Position> faces = wrapped_points(box);
  const Planes out(cells);
  std::vector<Position> result;
  result.reserve(cells.cells());
  for (std::int64_t j = 0; j < out.rows; ++j) {
    for (std::int64_t i = 0; i < out.columns; ++i) {
      const Position& a = faces[j * (out.columns + 1) + i];
      const Position& b = faces[j * (out.columns + 1) + i + 1];
      result.push_back({(a[0] + b[0]) * 0.5, (a[1] + b[1]) * 0.5, (a[2] + b[2]) * 0.5});
    }
  }
  return result;
}

}  // namespace bw::grids
