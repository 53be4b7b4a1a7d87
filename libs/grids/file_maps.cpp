#include "grids/file_maps.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <blockwork/errors.hpp>
#include <blockwork/io/map_layout.hpp>
#include <cmath>
#include <numeric>

#include "grids/stagger.hpp"
#include "io/maps/cell_positions.hpp"
#include "io/maps/planes.hpp"

namespace bw::grids {
namespace {

// The rest of a large grid is checked as its geometry is computed.
void check_latitudes(const CoordinatePair& pair, const Coordinates2D& points) {
  try {
    for (const Box& rows : sample_rows(points)) points.positions(rows);
  } catch (const BadInput& error) {
    pair.y.refuse(fmt::format("in '{}', {}", pair.y.name(), error.what()));
  }
}

// A cell without a position is land, so the catalog would be empty whatever the velocities are.
void check_has_positions(const CoordinatePair& pair, const Coordinates2D& points) {
  const auto has_position = [&](const Box& box) {
    return std::ranges::any_of(points.positions(box),
                               [](const Position& one) { return std::isfinite(one[0]); });
  };
  if (std::ranges::any_of(sample_rows(points), has_position) ||
      any_strip(points.rows, [&](std::int64_t first, std::int64_t end) {
        return has_position({{first, 0}, {end, points.columns}});
      })) {
    return;
  }
  pair.x.refuse(fmt::format(
      "'{}' and '{}' give no cell a position, as they are missing or constant; give the model's "
      "own grid file, or name true axes with --x and --y. In xarray, keep them out of arithmetic, "
      "and drop a mesh's axis of time "
      "before merging it",
      pair.x.name(), pair.y.name()));
}

// A box that was cut from both ends of a global grid has its two halves the wrong way round.
void refuse_any(const std::vector<std::int64_t>& holes, const CoordinatePair& pair, int axis) {
  if (holes.empty()) return;
  pair.x.refuse(fmt::format(
      "'{0}' and '{1}' have a hole before {4} {2}; if this is a box across the seam, put that "
      "{4} first (in xarray, .roll({3}=-{2}, roll_coords=True)), or else give each side alone",
      pair.x.name(), pair.y.name(), holes[0], pair.x.dimension(axis - 2),
      axis == 0 ? "row" : "column"));
}

// One or two outermost rows that lie beyond a hole lose their positions, and so are land. They are
// too few to hold an eddy, and models leave any numbers there, as HYCOM does beyond its fold.
void end_at_holes(const CoordinatePair& pair, Coordinates2D& points) {
  constexpr std::int64_t outermost = 2;
  refuse_any(holes_along(points, 1), pair, 1);
  std::int64_t south = 0;
  std::int64_t north = points.rows;
  for (const std::int64_t hole : holes_along(points, 0)) {
    if (hole <= outermost) {
      south = hole;
    } else if (hole >= points.rows - outermost) {
      north = std::min(north, hole);
    } else {
      refuse_any({hole}, pair, 0);
    }
  }
  if (north - south == points.rows) return;
  points.read = [=, read = std::move(points.read)](const Box& box, double* x, double* y) {
    read(box, x, y);
    for (std::int64_t j = box.lower[0]; j < box.upper[0]; ++j, x += box.shape()[1]) {
      if (j < south || j >= north) std::fill_n(x, box.shape()[1], NAN);
    }
  };
}

CurvilinearGrid grid_of(const CoordinatePair& pair, Stagger stagger, const Coordinates2D& points,
                        std::int64_t columns) try {
  return {points, stagger, columns};
} catch (const BadInput& error) {
  if (points.tile_rows == 0) throw;
  pair.x.refuse(fmt::format("by '{}' and '{}', {}", pair.x.name(), pair.y.name(), error.what()));
}

}  // namespace

void set_curvilinear_axes(const CoordinatePair& pair, Stagger stagger, Coordinates2D& points,
                          std::int64_t columns, ModelAxes& axes) {
  if (!points.metres) check_latitudes(pair, points);
  check_has_positions(pair, points);
  if (points.tile_rows == 0) end_at_holes(pair, points);
  const CurvilinearGrid& grid = axes.curvilinear.emplace(grid_of(pair, stagger, points, columns));
  if (grid.first_column() + grid.columns() > columns) {
    pair.x.refuse("u has more columns around the globe than v; give --x and --y");
  }
  axes.spherical = grid.spherical();
  const auto [x_metres, y_metres] =
      points.metres.value_or(std::array{metres_per_degree, metres_per_degree});
  axes.x = {std::vector<double>(grid.columns()), pair.x.written_units(), x_metres};
  axes.y = {std::vector<double>(grid.rows()), pair.y.written_units(), y_metres};
  std::iota(axes.x.values.begin(), axes.x.values.end(), 0);
  std::iota(axes.y.values.begin(), axes.y.values.end(), 0);
  axes.middle_row.clear();
  const std::int64_t tile_rows = points.tile_rows > 0 ? points.tile_rows : points.rows;
  for (std::int64_t row = tile_rows / 2; row < points.rows; row += tile_rows) {
    axes.middle_row.resize(axes.middle_row.size() + 2 * points.columns);
    double* const x = &axes.middle_row.end()[-2 * points.columns];
    points.read({{row, 0}, {row + 1, points.columns}}, x, x + points.columns);
  }
  if (!points.rotation) return;
  for (const Position& axis : *points.rotation)
    axes.middle_row.insert(axes.middle_row.end(), axis.begin(), axis.end());
}

bool closes_along_columns(const Coordinates2D& points) {
  if (points.metres) return false;
  // Reading a whole column is slow, and three of its longitudes rule out most grids.
  const auto longitude = [&](std::int64_t third) {
    const std::int64_t row = third * points.rows / 3;
    double x = 0;
    double y = 0;
    points.read({{row, points.columns / 2}, {row + 1, points.columns / 2 + 1}}, &x, &y);
    return x;
  };
  const auto is_near = [](double a, double b) { return std::abs(std::remainder(a - b, 360)) < 20; };
  if (is_near(longitude(0), longitude(1)) && is_near(longitude(1), longitude(2))) return false;
  const auto read = [&](const Box& box, double* x, double* y) {
    std::vector<double> xs(box.cells());
    std::vector<double> ys(box.cells());
    points.read({{box.lower[1], box.lower[0]}, {box.upper[1], box.upper[0]}}, xs.data(), ys.data());
    const std::int64_t rows = box.shape()[0];
    const std::int64_t columns = box.shape()[1];
    for (std::int64_t at = 0; at < rows * columns; ++at) {
      x[at] = xs[at % columns * rows + at / columns];
      y[at] = ys[at % columns * rows + at / columns];
    }
  };
  const Coordinates2D transposed{.rows = points.columns, .columns = points.rows, .read = read};
  return CellPositions(transposed, Stagger::none, transposed.columns).periodic();
}

}  // namespace bw::grids
