#include "census/input/netcdf_axes.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <blockwork/errors.hpp>
#include <cmath>
#include <sstream>

namespace census {
namespace {

std::string lowered(std::string text) {
  for (char& letter : text) letter = static_cast<char>(std::tolower(static_cast<uint8_t>(letter)));
  return text;
}

std::string dimension_names(const NetcdfFile& file, const std::vector<int>& dimensions) {
  std::vector<std::string> names;
  names.reserve(dimensions.size());
  for (const int dimension : dimensions) names.push_back(file.dimension_name(dimension));
  return fmt::format("({})", fmt::join(names, ", "));
}

int coordinate_variable(const NetcdfFile& file, int dimension) {
  const std::string name = file.dimension_name(dimension);
  const std::optional<int> variable = file.find(name);
  if (!variable || file.dimensions(*variable) != std::vector{dimension}) {
    file.refuse(fmt::format(
        "the axis '{0}' has no 1-D coordinate variable; add '{0}({0})', or if the grid is "
        "curvilinear, regrid it to longitude and latitude (cdo remapbil)",
        name));
  }
  return *variable;
}

// As in CF, packed coordinates are unpacked in the type of their scale.
void unpack(const NetcdfFile& file, int variable, std::vector<double>& values) {
  const double scale = file.number_or(variable, "scale_factor", 1);
  const double offset = file.number_or(variable, "add_offset", 0);
  const nc_type type = file.type(variable);
  const bool single = file.attribute_type(variable, "scale_factor") == NC_FLOAT &&
                      (type == NC_BYTE || type == NC_UBYTE || type == NC_SHORT ||
                       type == NC_USHORT || type == NC_FLOAT);
  const auto rounded = [&](double value) { return single ? static_cast<float>(value) : value; };
  for (double& value : values) value = rounded(rounded(value * scale) + offset);
}

Coordinate read_coordinate(const NetcdfFile& file, int dimension) {
  const int variable = coordinate_variable(file, dimension);
  Coordinate coordinate{.units = file.text(variable, "units")};
  if (coordinate.units.empty()) coordinate.units = file.text(variable, "Unit");
  if (file.type(variable) == NC_STRING || file.type(variable) == NC_CHAR) return coordinate;
  coordinate.values.resize(file.dimension_length(dimension));
  file.check(nc_get_var_double(file.id(), variable, coordinate.values.data()));
  unpack(file, variable, coordinate.values);
  return coordinate;
}

Coordinate read_spatial(const NetcdfFile& file, int dimension) {
  Coordinate coordinate = read_coordinate(file, dimension);
  const auto present = [](double value) { return std::abs(value) < NC_FILL_FLOAT; };
  if (coordinate.values.empty() || !std::ranges::all_of(coordinate.values, present)) {
    file.refuse(fmt::format("the coordinate '{}' is empty or has missing values; fill them in",
                            file.dimension_name(dimension)));
  }
  return coordinate;
}

bool in_degrees(const Coordinate& coordinate) {
  return lowered(coordinate.units).starts_with("degree");
}

// Whether the units are degrees east ('e') or north ('n'), in any of CF's spellings.
bool points(const Coordinate& coordinate, char direction) {
  const std::string units = lowered(coordinate.units);
  const std::size_t after = units.find_first_not_of("s_ ", std::size("degree") - 1);
  return in_degrees(coordinate) && after != std::string::npos && units[after] == direction;
}

std::optional<double> metres_in(const Coordinate& coordinate) {
  if (in_degrees(coordinate)) return metres_per_degree;
  const std::string units = lowered(coordinate.units);
  for (const std::string name : {"meter", "meters", "metre", "metres"}) {
    if (units == name || units == "m") return 1;
    if (units == "kilo" + name || units == "km") return 1000;
  }
  return std::nullopt;
}

Coordinate read_horizontal(const NetcdfFile& file, int dimension) {
  Coordinate coordinate = read_spatial(file, dimension);
  const std::string name = file.dimension_name(dimension);
  const std::optional<double> metres = metres_in(coordinate);
  if (!metres) {
    file.refuse(fmt::format(
        "the coordinate '{}' has unknown units '{}'; set its units attribute to degrees, m or km",
        name, coordinate.units));
  }
  coordinate.metres = *metres;
  const std::vector<double>& values = coordinate.values;
  if (std::ranges::adjacent_find(values, std::greater_equal()) != values.end() &&
      std::ranges::adjacent_find(values, std::less_equal()) != values.end()) {
    file.refuse(fmt::format(
        "the coordinate '{}' neither rises nor falls throughout; sort it, or unwrap it by 360",
        name));
  }
  return coordinate;
}

bool is_time(const NetcdfFile& file, int dimension) {
  return lowered(read_coordinate(file, dimension).units).find("since") != std::string::npos ||
         file.text(coordinate_variable(file, dimension), "axis") == "T" ||
         lowered(file.dimension_name(dimension)).starts_with("time");
}

std::vector<int> shared_dimensions(const NetcdfFile& file, const Components<int>& variables) {
  std::vector<int> dimensions = file.dimensions(variables[0]);
  if (const std::vector<int> others = file.dimensions(variables[1]); others != dimensions) {
    file.refuse(fmt::format(
        "u is on {} but v on {}, as in a staggered grid; interpolate both to the same points",
        dimension_names(file, dimensions), dimension_names(file, others)));
  }
  if (dimensions.size() < 2 || dimensions.size() > 4) {
    file.refuse(fmt::format("u and v are on {}; name variables on the axes ([time,] [depth,] y, x)",
                            dimension_names(file, dimensions)));
  }
  return dimensions;
}

// The degrees between the least and the greatest latitude in one row of a 2-D variable.
double latitude_span(const NetcdfFile& file, int variable, std::size_t row, std::size_t columns) {
  std::vector<double> values(columns);
  const std::array<std::size_t, 2> start{row, 0};
  const std::array<std::size_t, 2> count{1, columns};
  file.check(nc_get_vara_double(file.id(), variable, start.data(), count.data(), values.data()));
  std::erase(values, file.number_or(variable, "_FillValue", NC_FILL_DOUBLE));
  unpack(file, variable, values);
  std::erase_if(values, [](double value) { return !(std::abs(value) <= 90); });
  return values.empty() ? 0 : std::ranges::max(values) - std::ranges::min(values);
}

// To the precision of float32, which one of two files may have used.
bool same(const Coordinate& a, const Coordinate& b) {
  return a.metres == b.metres && std::ranges::equal(a.values, b.values, [](double p, double q) {
           return std::abs(p - q) <= 1e-7 * std::abs(p);
         });
}

}  // namespace

FileAxes read_axes(const NetcdfFile& file, const Components<int>& variables) {
  const std::vector<int> dimensions = shared_dimensions(file, variables);
  const std::size_t leading = dimensions.size() - 2;
  // Set one by one: GCC 12 frees `depth` twice if a later initializer of the aggregate throws.
  Axes axes;
  axes.snapshots = 1;
  axes.y = read_horizontal(file, dimensions[leading]);
  axes.x = read_horizontal(file, dimensions[leading + 1]);
  axes.spherical = in_degrees(axes.x);
  if (in_degrees(axes.y) != axes.spherical) {
    file.refuse(fmt::format("x has units '{}' but y '{}'; give both in degrees, or both as lengths",
                            axes.x.units, axes.y.units));
  }
  const double highest = std::max(std::abs(axes.y.values.front()), std::abs(axes.y.values.back()));
  if (axes.spherical && highest > 90.001) {
    file.refuse("y is not a latitude, as it passes 90 degrees; order the axes as (..., y, x)");
  }
  if (points(axes.y, 'e') && points(axes.x, 'n')) {
    file.refuse("the last two axes are longitude and then latitude; swap them (ncpdq -a)");
  }
  if (leading == 2 && !is_time(file, dimensions[0]) && is_time(file, dimensions[1])) {
    file.refuse("time comes second among the axes; order them as (time, depth, y, x) (ncpdq -a)");
  }

  std::vector<Axis> stored;
  if (leading == 2 || (leading == 1 && is_time(file, dimensions[0]))) {
    stored.push_back(time_axis);
    axes.snapshots = static_cast<std::int64_t>(file.dimension_length(dimensions[0]));
    axes.time = read_coordinate(file, dimensions[0]);
    axes.calendar = file.text(coordinate_variable(file, dimensions[0]), "calendar");
  }
  if (stored.size() < leading) {
    stored.push_back(depth_axis);
    axes.depth = read_spatial(file, dimensions[leading - 1]);
  }
  stored.push_back(y_axis);
  stored.push_back(x_axis);
  return {std::move(axes), std::move(stored)};
}

// A tripolar or rotated grid may have 1-D axes in degrees all the same, but those are only nominal.
// The velocities then name a 2-D latitude, which varies along the first row or the last.
void refuse_if_curvilinear(const NetcdfFile& file, int u, const Axes& axes) {
  if (!axes.spherical) return;
  const std::vector<int> dimensions = file.dimensions(u);
  const std::vector<int> horizontal(dimensions.end() - 2, dimensions.end());
  const std::vector<double>& y = axes.y.values;
  const double mean_step = std::abs(y.back() - y.front()) / static_cast<double>(y.size());
  std::istringstream names(file.text(u, "coordinates"));
  for (std::string name; names >> name;) {
    const std::optional<int> variable = file.find(name);
    if (!variable || file.dimensions(*variable) != horizontal) continue;
    if (!points({.units = file.text(*variable, "units")}, 'n')) continue;
    for (const std::size_t row : {std::size_t{0}, y.size() - 1}) {
      if (latitude_span(file, *variable, row, axes.x.values.size()) <= mean_step) continue;
      file.refuse(fmt::format(
          "the grid is curvilinear, as its latitude '{}' varies along a row; regrid it to "
          "longitude and latitude (cdo remapbil), or keep only the regular rows (ncks -d)",
          name));
    }
  }
}

void join_axes(Axes& joined, const Axes& later, const std::string& first_path,
               const std::string& later_path) {
  for (const auto& [name, axis] :
       {std::pair{"x", &Axes::x}, {"y", &Axes::y}, {"depth", &Axes::depth}}) {
    if (same(joined.*axis, later.*axis)) continue;
    throw bw::BadInput(fmt::format(
        "{} does not match {}: its {} coordinate differs ({} points against {}); give "
        "files on the same grid",
        later_path, first_path, name, (later.*axis).values.size(), (joined.*axis).values.size()));
  }
  joined.snapshots += later.snapshots;
  std::vector<double>& times = joined.time.values;
  times.insert(times.end(), later.time.values.begin(), later.time.values.end());
  if (std::ssize(times) != joined.snapshots || later.time.units != joined.time.units) times.clear();
}

}  // namespace census
