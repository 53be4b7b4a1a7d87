#include "census/input/file_axes.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <blockwork/errors.hpp>
#include <cmath>
#include <sstream>

namespace census {
namespace {

[[noreturn]] void refuse(const bw::DataFile& file, const std::string& reason) {
  throw bw::BadInput(fmt::format("{}: {}", file.path(), reason));
}

std::string lowered(std::string text) {
  for (char& letter : text) letter = static_cast<char>(std::tolower(static_cast<uint8_t>(letter)));
  return text;
}

const bw::VariableInfo& coordinate_variable(const bw::DataFile& file, const std::string& name) {
  const bw::VariableInfo* variable = file.find(name);
  if (variable == nullptr || variable->dimensions != std::vector{name}) {
    refuse(file,
           fmt::format(
               "the axis '{0}' has no 1-D coordinate variable; add '{0}({0})', or if the grid is "
               "curvilinear, regrid it to longitude and latitude (cdo remapbil)",
               name));
  }
  return *variable;
}

// As in CF, packed coordinates are unpacked in the type of their scale. Fill values are not marked.
std::vector<double> read_values(const bw::Variable& variable) {
  using enum bw::DataType;
  const bw::VariableInfo& info = variable.info();
  std::vector<double> values(variable.shape()[0]);
  for (const bw::Piece& piece : variable.view(variable.box())) {
    Encoding stored{.missing = piece.encoding->missing, .swapped = piece.encoding->swapped};
    std::visit([](auto& missing) { missing.clear(); }, stored.missing);
    stored.unpack(piece.first, piece.box.cells(), &values[piece.box.lower[0]]);
  }
  const double scale = info.number_or("scale_factor", 1);
  const double offset = info.number_or("add_offset", 0);
  const auto attribute = info.attributes.find("scale_factor");
  const bool single = attribute != info.attributes.end() && attribute->second.type == float32 &&
                      (info.type == float32 || (info.type >= int8 && info.type <= uint16));
  const auto rounded = [&](double value) { return single ? static_cast<float>(value) : value; };
  for (double& value : values) value = rounded(rounded(value * scale) + offset);
  return values;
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

bool is_time(const bw::DataFile& file, const std::string& dimension) {
  return file.is_time(coordinate_variable(file, dimension).name);
}

void check_dimensions(const bw::DataFile& file, const std::vector<std::string>& u,
                      const std::vector<std::string>& v) {
  if (u != v) {
    refuse(file, fmt::format("u is on ({}) but v on ({}), as in a staggered grid; interpolate both "
                             "to the same points",
                             fmt::join(u, ", "), fmt::join(v, ", ")));
  }
  if (u.size() < 2 || u.size() > 4) {
    refuse(file,
           fmt::format("u and v are on ({}); name variables on the axes ([time,] [depth,] y, x)",
                       fmt::join(u, ", ")));
  }
}

// The degrees between the least and the greatest latitude in one row of a 2-D variable.
double latitude_span(const bw::Variable& variable, std::int64_t row) {
  const bw::Array<float> line = variable.sample({{row, 0}, {row + 1, variable.shape()[1]}});
  std::vector<float> values(line.values().begin(), line.values().end());
  std::erase_if(values, [](float value) { return !(std::abs(value) <= 90); });
  return values.empty() ? 0 : std::ranges::max(values) - std::ranges::min(values);
}

// To the precision of float32, which one of two files may have used.
bool same(const Coordinate& a, const Coordinate& b) {
  return a.metres == b.metres && std::ranges::equal(a.values, b.values, [](double p, double q) {
           return std::abs(p - q) <= 1e-7 * std::abs(p);
         });
}

}  // namespace

Coordinate read_coordinate(const bw::DataFile& file, const std::string& name) {
  const bw::VariableInfo& variable = coordinate_variable(file, name);
  Coordinate coordinate{.units = variable.text("units")};
  if (coordinate.units.empty()) coordinate.units = variable.text("Unit");
  if (bw::is_number(variable.type)) coordinate.values = read_values(file.variable(name));
  return coordinate;
}

Coordinate read_spatial(const bw::DataFile& file, const std::string& name) {
  Coordinate coordinate = read_coordinate(file, name);
  constexpr float default_fill = 9.9692099683868690e+36F;  // NetCDF's
  const auto present = [](double value) { return std::abs(value) < default_fill; };
  if (coordinate.values.empty() || !std::ranges::all_of(coordinate.values, present)) {
    refuse(file,
           fmt::format("the coordinate '{}' is empty or has missing values; fill them in", name));
  }
  return coordinate;
}

Coordinate read_horizontal(const bw::DataFile& file, const std::string& name) {
  Coordinate coordinate = read_spatial(file, name);
  const std::optional<double> metres = metres_in(coordinate);
  if (!metres) {
    refuse(file, fmt::format("the coordinate '{}' has unknown units '{}'; set its units attribute "
                             "to degrees, m or km",
                             name, coordinate.units));
  }
  coordinate.metres = *metres;
  const std::vector<double>& values = coordinate.values;
  if (std::ranges::adjacent_find(values, std::greater_equal()) != values.end() &&
      std::ranges::adjacent_find(values, std::less_equal()) != values.end()) {
    refuse(
        file,
        fmt::format(
            "the coordinate '{}' neither rises nor falls throughout; sort it, or unwrap it by 360",
            name));
  }
  return coordinate;
}

FileAxes read_axes(const bw::DataFile& file, const bw::VariableInfo& u, const bw::VariableInfo& v) {
  const std::vector<std::string>& dimensions = u.dimensions;
  check_dimensions(file, dimensions, v.dimensions);
  const std::size_t leading = dimensions.size() - 2;
  // Set one by one: GCC 12 frees `depth` twice if a later initializer of the aggregate throws.
  Axes axes;
  axes.snapshots = 1;
  axes.y = read_horizontal(file, dimensions[leading]);
  axes.x = read_horizontal(file, dimensions[leading + 1]);
  axes.spherical = in_degrees(axes.x);
  if (in_degrees(axes.y) != axes.spherical) {
    refuse(file,
           fmt::format("x has units '{}' but y '{}'; give both in degrees, or both as lengths",
                       axes.x.units, axes.y.units));
  }
  const double highest = std::max(std::abs(axes.y.values.front()), std::abs(axes.y.values.back()));
  if (axes.spherical && highest > 90.001) {
    refuse(file, "y is not a latitude, as it passes 90 degrees; order the axes as (..., y, x)");
  }
  if (points(axes.y, 'e') && points(axes.x, 'n')) {
    refuse(file, "the last two axes are longitude and then latitude; swap them (ncpdq -a)");
  }
  if (leading == 2 && !is_time(file, dimensions[0]) && is_time(file, dimensions[1])) {
    refuse(file, "time comes second among the axes; order them as (time, depth, y, x) (ncpdq -a)");
  }

  std::vector<Axis> stored;
  if (leading == 2 || (leading == 1 && is_time(file, dimensions[0]))) {
    stored.push_back(time_axis);
    axes.snapshots = u.shape[0];
    axes.time = read_coordinate(file, dimensions[0]);
    axes.calendar = coordinate_variable(file, dimensions[0]).text("calendar");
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
void refuse_if_curvilinear(const bw::DataFile& file, const bw::VariableInfo& u, const Axes& axes) {
  if (!axes.spherical) return;
  const std::vector<std::string> horizontal(u.dimensions.end() - 2, u.dimensions.end());
  const std::vector<double>& y = axes.y.values;
  const double mean_step = std::abs(y.back() - y.front()) / static_cast<double>(y.size());
  std::istringstream names(u.text("coordinates"));
  for (std::string name; names >> name;) {
    const bw::VariableInfo* variable = file.find(name);
    if (variable == nullptr || variable->dimensions != horizontal) continue;
    if (!points({.units = variable->text("units")}, 'n')) continue;
    for (const std::int64_t row : {std::int64_t{0}, std::ssize(y) - 1}) {
      if (latitude_span(file.variable(name), row) <= mean_step) continue;
      refuse(file,
             fmt::format(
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
