#include "grids/cutting.hpp"

#include <algorithm>
#include <blockwork/io/calendar.hpp>
#include <cmath>

#include "grids/file_maps.hpp"
#include "grids/ranges.hpp"

namespace bw::grids {
namespace {

using Axis = ModelAxes::Axis;
using enum ModelAxes::Axis;

template <class T>
void cut_list(std::vector<T>& list, IndexRange range) {
  if (!list.empty()) list = {list.begin() + range.first, list.begin() + range.first + range.count};
}

// `cells` is the length of the axis. A staggered velocity has as many faces more or fewer as
// before.
void cut_variables(ModelGrid& model, Axis axis, IndexRange range, std::int64_t cells) {
  const auto cut = [&](Variable& variable) {
    Box box = variable.box();
    if (axis <= depth_axis && box.upper[axis] == 1) return;  // it serves for all
    box.lower[axis] = range.first;
    box.upper[axis] += range.first + range.count - cells;
    if (box.cells() == 0) throw BadInput("--select leaves no face between cells; widen its ranges");
    variable = variable.slice(box);
  };
  if (range.count == cells) return;
  for (ModelField& field : model.fields) cut(field.values);
  for (ModelField& field : model.measured) cut(field.values);
  if (model.mask) cut(*model.mask);
}

std::int64_t stored_cells(const ModelGrid& model, Axis axis) {
  return (axis == y_axis ? model.fields.front() : model.fields.back()).values.shape()[axis];
}

void cut_snapshots(IndexRange range, ModelGrid& model) {
  ModelAxes& axes = model.axes;
  if (range.count == axes.snapshots) return;
  // The times of a long record may only be presumed, and are verified as its files are read. Those
  // on each side of the range decide where it ends, so their files are inspected now.
  for (const std::int64_t beside : {range.first - 1, range.first + range.count}) {
    if (beside < 0 || beside == axes.snapshots) continue;
    for (const ModelField& field : model.fields) field.values.encoding_at({beside, 0, 0, 0});
  }
  cut_variables(model, time_axis, range, axes.snapshots);
  axes.snapshots = range.count;
  axes.time.cut_off += range.first;
  cut_list(axes.time.values, range);
  cut_list(axes.dates, range);
  cut_list(axes.time_errors, range);
}

// Of cells that go across the seam, in a grid whose first column is `first_column` in the files.
std::vector<std::int64_t> places_around(IndexRange range, std::int64_t period,
                                        std::int64_t first_column) {
  std::vector<std::int64_t> places(range.count);
  for (std::int64_t i = 0; i < range.count; ++i)
    places[i] = first_column + (range.first + i) % period;
  return places;
}

void cut_axis(const Selection& selection, Axis axis, ModelGrid& model) {
  ModelAxes& axes = model.axes;
  Coordinate1D& along = axis == y_axis ? axes.y : axes.x;
  const IndexRange range = selected_range(selection, axis, axes);
  const std::int64_t size = std::ssize(along.values);
  if (range.count == size) return;
  if (axis == x_axis) axes.x_is_closed = false;
  if (range.first + range.count > size) {
    if (!axes.least_longitude) axes.least_longitude = std::ranges::min(along.values) < 0 ? -180 : 0;
    const double turn = std::copysign(360, along.values.back() - along.values.front());
    for (std::int64_t i = 0; i < size; ++i) along.values.push_back(along.values[i] + turn);
    along.places = places_around(range, size, 0);
  } else if (along.places.empty()) {
    cut_variables(model, axis, range, stored_cells(model, axis));
    along.cut_off = range.first;
  } else {
    cut_list(along.places, range);
  }
  cut_list(along.values, range);
}

// The rows and the columns of the smallest box that has every cell in the ranges.
std::array<IndexRange, 2> box_around(const Selection& selection, const ModelAxes& axes,
                                     const CurvilinearGrid& grid) {
  const Interval along_x(selection, x_axis, axes);
  const Interval along_y(selection, y_axis, axes);
  std::vector<bool> in_row(grid.rows());
  std::vector<bool> in_column(grid.columns());
  for (std::int64_t j = 0; j < grid.rows(); ++j) {
    const auto [x, y] = grid.coordinates({{j, 0}, {j + 1, grid.columns()}});
    for (std::int64_t i = 0; i < grid.columns(); ++i) {
      if (along_y.holds(y(j, i)) && along_x.holds(x(j, i))) in_row[j] = in_column[i] = true;
    }
  }
  const std::optional<IndexRange> rows = range_around(in_row, false);
  const std::optional<IndexRange> columns = range_around(in_column, grid.periodic());
  if (!rows || !columns)
    throw BadInput("--select selects nothing, since no cell lies in its ranges of y and x");
  // Only whole rows can be folded. In a part of them, an eddy on the fold would be listed twice.
  const std::optional<Fold> fold = axes.fold();
  if (!fold || rows->first + rows->count <= fold->row_sum / 2) return {*rows, *columns};
  const std::int64_t first = std::min(rows->first, fold->row_sum / 2 - 1);  // two rows show a fold
  return {{{first, grid.rows() - first}, {0, grid.columns()}}};
}

// `places` are the columns to take, if they go across the seam.
Coordinates2D cut_points(const Coordinates2D& points, IndexRange rows, IndexRange columns,
                         const std::vector<std::int64_t>& places) {
  std::vector<double> x(points.columns);
  std::vector<double> y(points.columns);
  std::vector<double> xs;
  std::vector<double> ys;
  for (std::int64_t j = rows.first; j < rows.first + rows.count; ++j) {
    points.read({{j, 0}, {j + 1, points.columns}}, x.data(), y.data());
    for (std::int64_t i = 0; i < columns.count; ++i) {
      const std::int64_t place = places.empty() ? columns.first + i : places[i];
      xs.push_back(x[place]);
      ys.push_back(y[place]);
    }
  }
  auto cut = Coordinates2D::in_memory(rows.count, columns.count, std::move(xs), std::move(ys));
  cut.metres = points.metres;
  cut.rotation = points.rotation;
  return cut;
}

void cut_maps(const Selection& selection, const GridPoints& points, const Coordinates2D& maps,
              const CurvilinearGrid& grid, ModelGrid& model) {
  auto [rows, columns] = box_around(selection, model.axes, grid);
  const std::int64_t stored_rows = stored_cells(model, y_axis);
  const std::int64_t stored_columns = stored_cells(model, x_axis);
  std::vector<std::int64_t> places;
  const bool has_whole_rows = columns.count == grid.columns();
  if (has_whole_rows) {  // what repeats other cells stays for now
    columns = {0, stored_columns};
    if (rows.first + rows.count == grid.rows()) rows.count = stored_rows - rows.first;
  } else if (columns.first + columns.count > grid.columns()) {
    places = places_around(columns, grid.columns(), grid.first_column());
  } else {
    columns.first += grid.first_column();
  }
  cut_variables(model, y_axis, rows, stored_rows);
  IndexRange of_points = columns;
  if (places.empty()) {
    cut_variables(model, x_axis, columns, stored_columns);
    of_points.count += maps.columns - stored_columns;
  }
  Coordinates2D cut = cut_points(maps, rows, of_points, places);
  if (has_whole_rows && grid.periodic())
    cut.ring = {grid.first_column(), grid.first_column() + grid.columns() - 1};
  set_curvilinear_axes(points.pair, points.stagger, cut, columns.count, model.axes);
  model.axes.y.cut_off = rows.first;
  model.axes.x.cut_off = places.empty() ? columns.first : 0;
  model.axes.x.places = std::move(places);
}

}  // namespace

void cut_time(const Selection& selection, const ModelOptions& options, ModelGrid& model) {
  ModelAxes& axes = model.axes;
  cut_snapshots(selected_range(selection, time_axis, axes), model);
  if (axes.has_converted_times) {  // only now, since a selection counts in the first file's units
    const double factor = make_times_exact(axes.time.values, axes.time.units, axes.calendar);
    for (double& error : axes.time_errors) error *= factor;
  }
  if (selection.ranges[time_axis] && !options.ignore_dates) {
    axes.time_gaps = gaps_in_time(axes.time.values, axes.time.units);
  }
  if (!selection.snapshots_to_skip) {  // Otherwise only that knows where the record begins.
    return check_first_step(axes.time.values, axes.time_gaps,
                            "give --ignore-dates to follow them, or leave out the first snapshot");
  }
  const std::int64_t skipped = selection.snapshots_to_skip(axes);
  if (skipped == 0) return;
  cut_snapshots({skipped, axes.snapshots - skipped}, model);
  std::erase_if(axes.time_gaps, [&](std::int64_t snapshot) { return snapshot <= skipped; });
  for (std::int64_t& snapshot : axes.time_gaps) snapshot -= skipped;
}

bool cut_space(const Selection& selection, const GridPoints& points, ModelGrid& model) {
  const Coords before = model.axes.shape();
  const IndexRange levels = selected_range(selection, depth_axis, model.axes);
  cut_variables(model, depth_axis, levels, before[depth_axis]);
  cut_list(model.axes.depth.values, levels);
  model.axes.depth.cut_off = levels.first;
  if (!selection.ranges[y_axis] && !selection.ranges[x_axis]) return false;
  if (model.axes.tile_map() != nullptr) {
    throw BadInput(
        "on a grid of tiles, --select takes only time and depth; leave out y and x, and pick the "
        "region from the catalog");
  }
  if (const std::optional<CurvilinearGrid> grid = model.axes.curvilinear; grid && points.maps) {
    cut_maps(selection, points, *points.maps, *grid, model);
  } else {
    for (const Axis axis : {y_axis, x_axis}) cut_axis(selection, axis, model);
  }
  if (!model.axes.x.places.empty()) model.has_stored_rows = model.is_plain = false;
  return model.axes.shape()[x_axis] != before[x_axis];
}

}  // namespace bw::grids
