// Where the cells of a model's grid are in its variables.

#include <blockwork/grids/model_grid.hpp>
#include <blockwork/grids/seam.hpp>

namespace bw {
namespace {

using enum ModelAxes::Axis;

// Calls `visit(cell, place, count)` for each run of cells whose places follow each other.
void for_each_run(const Coordinate1D& axis, std::int64_t first, std::int64_t end,
                  const auto& visit) {
  if (axis.places.empty()) return visit(first, first, end - first);
  for (std::int64_t cell = first, count = 0; cell < end; cell += count) {
    const std::int64_t place = axis.place_of(cell);
    count = 1;
    if (place == Coordinate1D::in_hole) continue;
    while (cell + count < end && axis.place_of(cell + count) == place + count) ++count;
    visit(cell, place, count);
  }
}

}  // namespace

Variable::CellFilter StoredPart::as_stored(const Variable::CellFilter& filter) const {
  if (!filter) return {};
  return [&filter, rows = row_shift, columns = column_shift](Coords cell, double value) {
    cell[y_axis] += rows;
    cell[x_axis] += columns;
    return filter(cell, value);
  };
}

Coords ModelAxes::shape() const {
  return {snapshots, std::ssize(depth.values), std::ssize(y.values), std::ssize(x.values)};
}

std::vector<StoredPart> ModelAxes::stored_parts(const Variable& variable, const Box& cells) const {
  std::vector<StoredPart> parts;
  const auto add_rows = [&](std::int64_t row, std::int64_t row_place, std::int64_t rows) {
    const auto add = [&](std::int64_t column, std::int64_t place, std::int64_t columns) {
      Box box = cells;
      box.lower[y_axis] = row_place;
      box.upper[y_axis] = row_place + rows;
      box.lower[x_axis] = place;
      box.upper[x_axis] = place + columns;
      box = box.intersect(variable.box());
      if (box.cells() > 0) parts.push_back({box, row - row_place, column - place});
    };
    const std::int64_t west = cells.lower[x_axis];
    const std::int64_t east = cells.upper[x_axis];
    periodic() ? for_each_stretch(west, east, std::ssize(x.values), true, add)
               : for_each_run(x, west, east, add);
  };
  for_each_run(y, cells.lower[y_axis], cells.upper[y_axis], add_rows);
  return parts;
}

Box ModelGrid::cells_read(std::size_t field, Box box) const {
  for (const auto axis : {y_axis, x_axis}) {
    if (has_heights()) {
      --box.lower[axis];
      ++box.upper[axis];
    } else if (stagger != Stagger::none && axis == (field == 0 ? x_axis : y_axis)) {
      box.lower[axis] += first_face(stagger);
      box.upper[axis] += first_face(stagger) + 1;
    }
  }
  return box;
}

}  // namespace bw
