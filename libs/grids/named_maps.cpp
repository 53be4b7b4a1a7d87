#include "grids/named_maps.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <blockwork/errors.hpp>
#include <cmath>
#include <regex>

#include "grids/field_axes.hpp"
#include "grids/projection.hpp"
#include "grids/stagger.hpp"
#include "io/units.hpp"

namespace bw::grids {
namespace {

bool has_axes_of(const FileVariable& map, const FileVariable& field) {
  return map.dimension(-2) == field.dimension(-2) && map.dimension(-1) == field.dimension(-1);
}

// A grid file may have names of its own for both axes. If it shares only one with the field, the
// other is that of another point of a staggered grid.
std::optional<FileVariable> laid_on(const FileVariable& variable, const FileVariable& field) {
  if (variable.rank() < 2 || !is_number(variable.info->type)) return std::nullopt;
  FileVariable map = on_cells(variable, field, field);
  const auto has_shape = [&] {
    return map.rows() == field.rows() && map.columns() == field.columns();
  };
  if (!has_axes_of(map, field)) {
    for (const int axis : {-2, -1}) {
      if (std::ranges::count(map.info->dimensions, field.dimension(axis)) > 0) return std::nullopt;
    }
    if (!has_shape()) map = map.transposed();
  }
  return has_shape() ? std::optional(map) : std::nullopt;
}

// The first is taken, from the field's own file if it can be. But one in degrees goes before one in
// radians, one on the field's own axes before another, and a single map before a series.
std::optional<FileVariable> named_map(const FileVariable& field, Angle angle,
                                      const Dataset& dataset) {
  std::vector<FileVariable> maps;
  for (const std::string& name : field.named_coordinates()) {
    std::vector<FileVariable> found = variables_named(dataset, name);
    std::ranges::stable_partition(found, [&](const auto& one) { return one.file == field.file; });
    for (const FileVariable& one : found) {
      if (angle_of(*one.info) != angle || !one.degrees()) continue;
      const std::optional<FileVariable> map = laid_on(one, field);
      if (!map) continue;
      maps.push_back(*map);
      if (has_axes_of(*map, field)) break;
    }
  }
  if (maps.empty()) return std::nullopt;
  return *std::ranges::min_element(maps, {}, [&](const FileVariable& map) {
    return std::array{!map.in_degrees(), !has_axes_of(map, field), map.long_leading_axes() > 0};
  });
}

// Of the first map, in degrees.
std::vector<double> first_plane(const FileVariable& map) {
  const Variable all = map.values();
  Box box = all.box();
  for (int axis = 0; axis < map.rank() - 2; ++axis) box.upper[axis] = 1;
  const Array<double> read = all.sample<double>(box);
  std::vector<double> values(read.values().begin(), read.values().end());
  for (const double degrees = map.degrees().value_or(1); double& value : values) value *= degrees;
  return values;
}

// The axes stand in for a map that is lacking.
Coordinates2D points_of(const std::optional<FileVariable>& x, const std::optional<FileVariable>& y,
                        const Coordinates2D& axes) {
  if (x && y && x->long_leading_axes() + y->long_leading_axes() == 0)
    return CoordinatePair{*x, *y}.points();
  std::vector<double> xs(axes.rows * axes.columns);
  std::vector<double> ys(xs.size());
  axes.read({{0, 0}, {axes.rows, axes.columns}}, xs.data(), ys.data());
  return Coordinates2D::in_memory(axes.rows, axes.columns, x ? first_plane(*x) : std::move(xs),
                                  y ? first_plane(*y) : std::move(ys));
}

// Whether any point that has a position differs by more than rounding to float32, or to four
// decimals, could make it. Tripolar grids are bent in the north, so that is looked at first.
bool lie_elsewhere(const Coordinates2D& maps, const Coordinates2D& axes) {
  constexpr double rounding_degrees = 1e-4;
  constexpr std::int64_t cells_at_once = 1 << 16;
  const std::int64_t step = cells_at_once / axes.columns + 1;
  for (std::int64_t end = axes.rows; end > 0; end -= step) {
    const Box rows{{std::max<std::int64_t>(end - step, 0), 0}, {end, axes.columns}};
    const std::int64_t cells = rows.cells();
    std::vector<double> ours(2 * cells);
    std::vector<double> theirs(2 * cells);
    axes.read(rows, ours.data(), &ours[cells]);
    maps.read(rows, theirs.data(), &theirs[cells]);
    std::vector<Position> positions;
    for (std::int64_t at = 0; at < 2 * cells; ++at) {
      const double apart = theirs[at] - ours[at];
      if (!(std::abs(apart) > rounding_degrees) ||
          (at < cells && !(std::abs(std::remainder(apart, 360)) > rounding_degrees))) {
        continue;
      }
      if (std::abs(theirs[cells + at % cells]) > 90.001) continue;  // land, by an unmarked fill
      try {
        if (positions.empty()) positions = maps.positions(rows);
      } catch (const BadInput&) {  // It is refused with its name when the maps are taken.
        return true;
      }
      if (!std::isnan(positions[at % cells][0])) return true;
    }
  }
  return false;
}

// Products of altimetry name "lon lat" beside axes that are called longitude and latitude, and
// renaming the axes in xarray leaves such names too.
bool is_other_name_of_axis(const std::string& name, const CoordinatePair& axes) {
  const auto is_plain = [](const std::string& one) {
    const std::string lower = io::lowered(one);
    return lower == "lon" || lower == "longitude" || lower == "lat" || lower == "latitude";
  };
  return is_plain(name) && is_plain(axes.x.name()) && is_plain(axes.y.name());
}

std::string remedy_of_axes(const CoordinatePair& axes) {
  return fmt::format("if the axes {}, give --x {} --y {}",
                     axes.x.metres() ? "are true lengths on a plane" : "are true", axes.x.name(),
                     axes.y.name());
}

}  // namespace

std::optional<Angle> angle_by_name(const std::string& name) {
  static const std::regex words(
      "(^|_|geo|^[tuvx])(lon|lat)(g|gitude|itude)?[tuvcfq]?([^a-z]|$)|^(glam|gphi)");
  const std::string lower = io::lowered(name);
  std::smatch found;
  if (lower.size() > 256 || !std::regex_search(lower, found, words)) return std::nullopt;
  return found[2] == "lon" || found[5] == "glam" ? Angle::longitude : Angle::latitude;
}

std::optional<CoordinatePair> named_maps(const FileVariable& field, const Dataset& dataset) {
  const std::optional<FileVariable> x = named_map(field, Angle::longitude, dataset);
  const std::optional<FileVariable> y = named_map(field, Angle::latitude, dataset);
  return x && y ? std::optional(CoordinatePair{*x, *y}) : std::nullopt;
}

bool has_truer_maps(const FileVariable& field, const CoordinatePair& axes, const Dataset& dataset) {
  const std::optional<FileVariable> x = named_map(field, Angle::longitude, dataset);
  const std::optional<FileVariable> y = named_map(field, Angle::latitude, dataset);
  if (axes.x.metres()) {
    if (x && y) return true;
    const std::optional<CoordinatePair> own = own_coordinates(field, dataset);
    return is_projected(field, axes) && own && !own->is_1d();
  }
  if (!x && !y) return false;
  const Coordinates2D points = axes.points();
  return lie_elsewhere(points_of(x, y, points), points);
}

void check_has_no_truer_maps(const FileVariable& field, const CoordinatePair& axes,
                             const Dataset& dataset) {
  if (!has_truer_maps(field, axes, dataset)) return;
  for (const Angle angle : {Angle::latitude, Angle::longitude}) {
    const std::optional<FileVariable> map = named_map(field, angle, dataset);
    if (!map || map->long_leading_axes() == 0) continue;
    field.refuse(fmt::format(
        "the axes of '{}' are only nominal, and '{}' has a map for each {}; open it with xarray "
        "and give the Dataset to bw.census, which takes maps that do not change",
        field.name(), map->name(), map->info->dimensions[0]));
  }
  field.refuse(fmt::format(
      "by its coordinates '{}', the cells of '{}' are not where its axes put them; give their 2-D "
      "longitudes and latitudes as --x and --y, or {}",
      field.info->text("coordinates"), field.name(), remedy_of_axes(axes)));
}

void check_names_no_lost_maps(const FileVariable& field, const CoordinatePair& axes,
                              const Dataset& dataset) {
  std::array<bool, 2> is_named{};  // a longitude, and a latitude
  std::string loss;
  for (const std::string& name : field.named_coordinates()) {
    const std::vector<FileVariable> found = variables_named(dataset, name);
    std::optional<Angle> angle = angle_by_name(name);
    if (!found.empty() && !found[0].written_units().empty() && angle_of(*found[0].info))
      angle = angle_of(*found[0].info);
    if (!angle) continue;
    is_named[*angle == Angle::longitude ? 0 : 1] = true;
    if (!loss.empty() || named_map(field, *angle, dataset)) continue;
    // A grid that is bent shows it in its latitudes, so those alone can confirm the axes.
    if (found.empty() && !is_other_name_of_axis(name, axes) &&
        (axes.x.metres() || !named_map(field, Angle::latitude, dataset))) {
      loss = fmt::format("'{}' as a coordinate, but no file has it", name);
    } else if (!found.empty() && found[0].rank() >= 2) {
      loss = fmt::format("{} as a coordinate, but that is no map of its {} by {} cells in degrees",
                         found[0].describe(), field.rows(), field.columns());
    }
  }
  if (loss.empty() || !is_named[0] || !is_named[1]) return;
  field.refuse(fmt::format("'{}' names {}; add the grid file that has its maps, or {}",
                           field.name(), loss, remedy_of_axes(axes)));
}

void check_order_is_known(const FileVariable& field, const CoordinatePair& maps) {
  const auto has_roles = [](const FileVariable& one) {
    return has_x_before_y(one) || has_x_before_y(one.transposed());
  };
  if (field.rows() != field.columns() || has_axes_of(maps.x, field) ||
      (has_roles(field) && has_roles(maps.x))) {
    return;
  }
  maps.x.refuse(fmt::format(
      "{0} has other axes than {1}, which names it; if they are in the same order, give --x {2} "
      "--y {3}, or else give them the same names (ncrename -d)",
      maps.x.describe(), field.describe(), maps.x.name(), maps.y.name()));
}

}  // namespace bw::grids
