#include "grids/directions.hpp"

#include <fmt/format.h>

#include <cmath>
#include <numbers>

#include "grids/field_names.hpp"
#include "grids/file_axes.hpp"
#include "grids/projection.hpp"
#include "grids/stagger.hpp"
#include "io/maps/cell_positions.hpp"

namespace bw::grids {
namespace {

bool is_eastward(const FileVariable& u) { return direction_of(*u.info) == Direction::east; }

void check_point_alike(std::span<const FileVariable> us) {
  const auto name_of = [](const FileVariable& u) { return u.info->text("standard_name"); };
  for (const FileVariable& u : us) {
    if (is_eastward(u) == is_eastward(us[0]) || (name_of(u).empty() && !is_eastward(u))) continue;
    u.refuse(
        fmt::format("'{}' has the standard_name '{}', but in {} it has '{}'; turn the "
                    "velocities of one of them, or if they point alike, give --components",
                    u.name(), name_of(u), us[0].file->path(), name_of(us[0])));
  }
}

// An eastward u is taken to point along x. On a map projection, the east may lie far from that.
void check_east_is_along_x(const FileVariable& u, const CoordinatePair& cells,
                           const ModelAxes& axes, const Dataset& dataset) {
  const std::optional<CoordinatePair> maps = own_coordinates(u, dataset);
  if (axes.spherical || axes.curvilinear || !maps || maps->is_1d())
    return check_projection(u, cells, dataset);
  constexpr double radians = std::numbers::pi / 180;
  const Coordinates2D points = maps->points();
  const double sign = axes.x.values.back() < axes.x.values.front() ? -1 : 1;
  std::int64_t measured = 0;
  std::int64_t turned = 0;
  for (const Box& rows : sample_rows(points)) {
    std::vector<double> x(rows.cells());
    std::vector<double> y(rows.cells());
    points.read(rows, x.data(), y.data());
    for (std::int64_t at = 1; at < rows.cells(); ++at) {
      const double east = sign * std::remainder(x[at] - x[at - 1], 360) * std::cos(y[at] * radians);
      const double north = y[at] - y[at - 1];
      if (at % points.columns == 0 || !(std::hypot(east, north) > 0)) continue;
      ++measured;
      turned += std::abs(std::atan2(north, east)) > max_angle_to_east ? 1 : 0;
    }
  }
  if (10 * turned <= measured) return;  // a few steps lead to the constant of a tile of land
  u.refuse(fmt::format(
      "'{0}' is eastward by its standard_name, but by '{1}' and '{2}' its axis x does not point "
      "east; give --x {1} --y {2}, or if it does point along x, --components east",
      u.name(), maps->x.name(), maps->y.name()));
}

// Positive if, seen from above, rising rows mostly lie to the left of rising columns.
std::int64_t handedness(const Coordinates2D& points, const std::vector<Box>& bands) {
  std::int64_t votes = 0;
  for (const Box& rows : bands) {
    const std::vector<Position> p = points.positions(rows);
    for (std::int64_t at = 0; at + points.columns < std::ssize(p); ++at) {
      if ((at + 1) % points.columns == 0) continue;
      const Position a = difference(p[at + 1], p[at]);
      const Position b = difference(p[at + points.columns], p[at]);
      const Position across{a[1] * b[2] - a[2] * b[1], a[2] * b[0] - a[0] * b[2],
                            a[0] * b[1] - a[1] * b[0]};
      const double upward = points.metres ? across[2] : dot(across, p[at]);
      votes += upward > 0 ? 1 : upward < 0 ? -1 : 0;
    }
  }
  return votes;
}

// A few rows tell, unless they have no positions.
std::int64_t handedness(const Coordinates2D& points) {
  if (points.rows < 2) return 0;
  std::vector<Box> bands;
  for (const int quarter : {1, 2, 3}) {
    const std::int64_t row = quarter * (points.rows - 1) / 4;
    bands.push_back({{row, 0}, {row + 2, points.columns}});
  }
  const std::int64_t votes = handedness(points, bands);
  return votes != 0 ? votes : handedness(points, all_rows(points));
}

// In every model, v points to the left of u. If rising rows lie to the right of rising columns, one
// of the two axes was reversed, and the coordinates do not tell which.
void check_is_right_handed(const FileVariable& u, const FileVariable& v,
                           const Coordinates2D& points) {
  const bool is_swapped = has_x_before_y(u) && axis_of_component(u) == AxisRole::y;
  const std::int64_t votes = handedness(points);
  if (is_swapped ? votes <= 0 : votes >= 0) return;
  u.refuse(fmt::format(
      "the grid is mirrored, as if its rows began in the north, and nothing says where '{0}' and "
      "'{1}' point; give --components falling-rows if '{1}' points toward falling rows (as in "
      "MPI-ESM), falling-columns if '{0}' points toward falling columns, grid if both point toward "
      "rising ones, or east if they are eastward and northward",
      u.name(), v.name()));
}

// As on any 1-D axes, the components point toward rising coordinates.
Orientation along_axes(const CoordinatePair& cells) {
  ModelAxes axes;
  set_rectilinear_axes(cells, axes);
  const auto falls = [](const Coordinate1D& axis) {
    return axis.values.back() < axis.values.front();
  };
  if (!falls(axes.x)) return falls(axes.y) ? Orientation::falling_rows : Orientation::grid;
  if (!falls(axes.y)) return Orientation::falling_columns;
  cells.x.refuse(fmt::format("'{}' and '{}' both fall {}; sort one of them", cells.x.name(),
                             cells.y.name(),
                             cells.x.metres() ? "on a projection" : "about a rotated pole"));
}

// The same on a projection, whose maps must agree that y lies to the left of x.
Orientation along_projection(const FileVariable& u, const CoordinatePair& axes,
                             const Coordinates2D& maps) {
  const Orientation components = along_axes(axes);
  const std::int64_t votes = handedness(maps);
  if (components == Orientation::grid ? votes >= 0 : votes <= 0) return components;
  u.refuse(fmt::format(
      "by its longitudes and latitudes, '{}' lies to the right of '{}', so the grid is mirrored; "
      "give --components falling-rows if v points toward falling rows, falling-columns if u points "
      "toward falling columns, grid if both point toward rising ones, or east",
      axes.y.name(), axes.x.name()));
}

}  // namespace

Orientation find_orientation(const Fields& fields, const CoordinatePair& cells,
                             const std::optional<Coordinates2D>& maps, const ModelAxes& axes,
                             const Dataset& dataset) {
  const FileVariable& u = fields.us[0];
  if (is_eastward(u)) check_east_is_along_x(u, cells, axes, dataset);
  if (!maps) return Orientation::east;
  check_point_alike(fields.us);
  if (is_eastward(u)) return Orientation::east;
  if (cells.is_1d()) return along_axes(cells);
  if (const std::optional<CoordinatePair> own = own_axes(u);
      own && own->x.metres() && own->y.metres() && axes.spherical && !has_x_before_y(u)) {
    return along_projection(u, *own, *maps);
  }
  check_is_right_handed(u, fields.vs[0], *maps);
  return Orientation::grid;
}

Orientation find_orientation_on_tiles(const Fields& fields, const Coordinates2D& points) {
  const FileVariable& u = fields.us[0];
  check_point_alike(fields.us);
  if (is_eastward(u)) return Orientation::east;
  for (std::int64_t first = 0; first < points.rows; first += points.tile_rows) {
    Coordinates2D tile{.rows = points.tile_rows, .columns = points.columns};
    tile.exact_positions = [&](const Box& box) {
      return points.positions(
          {{first + box.lower[0], box.lower[1]}, {first + box.upper[0], box.upper[1]}});
    };
    if (handedness(tile) >= 0) continue;
    u.refuse(fmt::format(
        "tile {} is mirrored, and nothing says where '{}' and '{}' point; give --components grid "
        "if they point toward rising columns and rows, or east if they are eastward and northward",
        first / points.tile_rows, u.name(), fields.vs[0].name()));
  }
  return Orientation::grid;
}

const char* name_of(Orientation components) {
  constexpr std::array names{"grid", "east", "falling-rows", "falling-columns"};
  return names.at(static_cast<std::size_t>(components));
}

}  // namespace bw::grids
