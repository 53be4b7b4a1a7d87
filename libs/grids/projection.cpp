// Only directions matter here, and only to a degree, so the Earth is a sphere.

#include "grids/projection.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <complex>
#include <regex>
#include <sstream>

#include "grids/stagger.hpp"

namespace bw::grids {
namespace {

constexpr double pi = std::numbers::pi;
constexpr double radians = pi / 180;
constexpr double radius = 6'371'000;  // of the Earth, in metres

// x + iy on the map, in radii of the Earth; or longitude + i latitude, in radians.
using Point = std::complex<double>;
// From the map to the globe, but for a constant in the longitude. NaN where it shows no place.
using Inverse = std::function<Point(Point)>;

// `ahead`, `east` and `north` are the parts of a unit vector, as seen above a place at `latitude`.
Point seen_from(double latitude, double ahead, double east, double north) {
  const double outward = ahead * std::cos(latitude) - north * std::sin(latitude);
  const double up = ahead * std::sin(latitude) + north * std::cos(latitude);
  return {std::atan2(east, outward), std::atan2(up, std::hypot(east, outward))};
}

// `arc` gives the distance from the centre on the globe, for that on the map.
Inverse azimuthal(double latitude, const std::function<double(double)>& arc) {
  return [=](Point at) {
    const double angle = arc(std::abs(at));
    return seen_from(latitude, std::cos(angle), std::sin(angle) * std::cos(std::arg(at)),
                     std::sin(angle) * std::sin(std::arg(at)));
  };
}

// The meridians are rays from the apex, and the parallels are circles around it. So the directions
// are those of a polar map with its pole there, and this gives the places of that.
Inverse conic(double cone, double apex) {
  if (std::abs(cone) < 0.01) return [](Point at) { return at / 4.0; };  // nearly a cylinder
  return [=](Point at) {
    const double sign = std::copysign(1, cone);
    const Point ray = (Point(0, apex) - at) / Point(0, sign);
    return sign * Point(std::arg(ray), pi / 2 - 2 * std::atan(std::abs(ray)));
  };
}

std::optional<Inverse> conic_of(const VariableInfo& mapping, double origin, bool is_conformal) {
  const auto parallels = mapping.attributes.find("standard_parallel");
  if (parallels == mapping.attributes.end() || parallels->second.numbers.empty()) return {};
  const double first = parallels->second.numbers.front() * radians;
  const double second = parallels->second.numbers.back() * radians;
  if (!is_conformal) {
    const double cone = (std::sin(first) + std::sin(second)) / 2;
    const double square =
        std::pow(std::cos(first), 2) + 2 * cone * (std::sin(first) - std::sin(origin));
    return conic(cone, std::sqrt(std::max(square, 0.0)) / cone);
  }
  const auto stretched = [](double latitude) { return std::asinh(std::tan(latitude)); };
  const double cone =
      std::abs(first - second) < 1e-6
          ? std::sin(first)
          : std::log(std::cos(first) / std::cos(second)) / (stretched(second) - stretched(first));
  return conic(cone,
               std::cos(first) / cone * std::exp(cone * (stretched(first) - stretched(origin))));
}

// Some writers capitalize it.
std::string kind_of(const VariableInfo& mapping) {
  std::string name = mapping.text("grid_mapping_name");
  std::ranges::transform(name, name.begin(), [](unsigned char c) { return std::tolower(c); });
  return name;
}

// Whether it has no name of CF's, and its WKT or its words for PROJ match.
bool is_described_as(const VariableInfo& mapping, const char* pattern) {
  return kind_of(mapping).empty() &&
         std::ranges::any_of(mapping.attributes, [words = std::regex(pattern)](const auto& one) {
           return std::regex_search(one.second.text, words);
         });
}

// CF has no name for the projection of web maps, nor for the plate carree.
bool is_cylindrical(const VariableInfo& mapping) {
  const std::string name = kind_of(mapping);
  if (name == "mercator" || name == "latitude_longitude" || name == "equirectangular" ||
      name.find("cylindrical") != std::string::npos) {
    return true;
  }
  return is_described_as(mapping, R"(Pseudo[- ]Mercator|(PROJECTION|METHOD)\["Mercator|)"
                                  "Equidistant[ _]Cylindrical|Equirectangular|proj=(merc|eqc|cea)");
}

// A zone of UTM, in CF's words. `metres` are those in a unit of the axes.
VariableInfo with_zone_spelled_out(VariableInfo mapping, double metres) {
  if (kind_of(mapping) != "universal_transverse_mercator" &&
      !is_described_as(mapping, "UTM[ _][zZ]one|proj=utm")) {
    return mapping;
  }
  const bool is_south = mapping.number_or("utm_zone_number", 0) < 0 ||
                        is_described_as(mapping, R"([zZ]one[ _][0-9]+S|\+south)");
  mapping.attributes["grid_mapping_name"] = {.text = "transverse_mercator"};
  for (const auto& [key, value] : {std::pair{"latitude_of_projection_origin", 0.0},
                                   {"false_easting", 5e5 / metres},
                                   {"false_northing", is_south ? 1e7 / metres : 0}}) {
    mapping.attributes.try_emplace(key, Attribute{.numbers = {value}});
  }
  return mapping;
}

// PROJ leaves it out where the standard parallel implies it.
double latitude_of_origin(const VariableInfo& mapping) {
  const std::string name = kind_of(mapping);
  const double parallel = mapping.number_or("standard_parallel", NAN);
  const bool is_polar = name == "polar_stereographic" && !std::isnan(parallel);
  return mapping.number_or("latitude_of_projection_origin",
                           is_polar ? std::copysign(90, parallel) : parallel);
}

// None if the projection is not known, or lacks a parameter.
std::optional<Inverse> inverse_of(const VariableInfo& mapping) {
  const std::string name = kind_of(mapping);
  if (name == "sinusoidal") {
    return [](Point at) { return Point(at.real() / std::cos(at.imag()), at.imag()); };
  }
  const double origin = radians * latitude_of_origin(mapping);
  if (std::isnan(origin)) return {};
  if (name == "lambert_conformal_conic") return conic_of(mapping, origin, /*is_conformal=*/true);
  if (name == "albers_conical_equal_area") return conic_of(mapping, origin, /*is_conformal=*/false);
  if (name == "transverse_mercator") {
    return [=](Point at) {
      return seen_from(origin + at.imag(), 1 / std::cosh(at.real()), std::tanh(at.real()), 0);
    };
  }
  if (name.ends_with("stereographic"))
    return azimuthal(origin, [](double r) { return 2 * std::atan(r / 2); });
  if (name == "lambert_azimuthal_equal_area")
    return azimuthal(origin, [](double r) { return 2 * std::asin(r / 2); });
  if (name == "azimuthal_equidistant") return azimuthal(origin, [](double r) { return r; });
  if (name == "orthographic") return azimuthal(origin, [](double r) { return std::asin(r); });
  return {};
}

// Whether x is far from the east there, or y from the north. None if the map shows no place.
std::optional<bool> is_turned(const Inverse& inverse, Point at) {
  constexpr double step = 1e-6;
  const Point here = inverse(at);
  double worst = 0;
  for (const Point axis : {Point(1, 0), Point(0, 1)}) {
    const Point moved = inverse(at + step * axis) - here;
    const Point way(std::remainder(moved.real(), 2 * pi) * std::cos(here.imag()), moved.imag());
    if (!std::isfinite(std::abs(way))) return std::nullopt;
    worst = std::max(worst, std::abs(std::arg(way / axis)));
  }
  return worst > max_angle_to_east;
}

// From the cells' own units to those of a Point.
std::function<Point(double, double)> placing(const VariableInfo& mapping,
                                             const Coordinates2D& points) {
  const std::array metres = points.metres.value_or(std::array{1.0, 1.0});
  const auto [x_metres, y_metres] = metres;
  const Point offset(mapping.number_or("false_easting", 0), mapping.number_or("false_northing", 0));
  // CF has these in the units of the axes. Many files have them in metres beside axes in km.
  const Point origin = std::abs(offset) * x_metres > 8 * radius
                           ? offset
                           : Point(offset.real() * x_metres, offset.imag() * y_metres);
  return [origin, metres](double x, double y) {
    return (Point(x * metres[0], y * metres[1]) - origin) / radius;
  };
}

// None if no cell has a place on the globe.
std::optional<bool> is_turned(const VariableInfo& mapping, const Coordinates2D& points) {
  if (is_cylindrical(mapping)) return false;
  const std::optional<Inverse> inverse = inverse_of(mapping);
  if (!inverse) return std::nullopt;
  const auto place = placing(mapping, points);
  std::int64_t measured = 0;
  std::int64_t turned = 0;
  for (const Box& rows : sample_rows(points)) {
    std::vector<double> x(rows.cells());
    std::vector<double> y(rows.cells());
    points.read(rows, x.data(), y.data());
    for (std::int64_t at = 0; at < rows.cells(); ++at) {
      const std::optional<bool> here = is_turned(*inverse, place(x[at], y[at]));
      measured += here ? 1 : 0;
      turned += here.value_or(false) ? 1 : 0;
    }
  }
  return measured == 0 ? std::nullopt : std::optional(10 * turned > measured);
}

// The attribute is one name, or lists each with its coordinates: "crs: x y wgs84: lat lon". xarray
// may drop it in arithmetic, and keep the variable.
std::string name_of_mapping(const FileVariable& u, const FileVariable& x) {
  std::istringstream words(u.info->text("grid_mapping"));
  std::string name;
  for (std::string word; words >> word && word != x.name();) {
    if (word.ends_with(':')) {
      name = word.substr(0, word.size() - 1);
    } else if (name.empty()) {
      name = word;
    }
  }
  for (const VariableInfo& other : u.file->variables()) {
    const std::string kind = kind_of(other);
    if (name.empty() && !kind.empty() && kind != "latitude_longitude") name = other.name;
  }
  return name;
}

// Null if no file has it.
const VariableInfo* mapping_named(const std::string& name, const FileVariable& field,
                                  const Dataset& dataset) {
  if (name.empty()) return nullptr;
  if (const VariableInfo* own = field.file->find(name)) return own;
  const std::vector<FileVariable> elsewhere = variables_named(dataset, name);
  return elsewhere.empty() ? nullptr : elsewhere[0].info;
}

// The longitude and the latitude of the grid's pole, and the grid's longitude of the true one.
std::array<double, 3> pole_of(const FileVariable& field, const CoordinatePair& cells,
                              const Dataset& dataset) {
  if (const VariableInfo* mapping =
          mapping_named(name_of_mapping(field, cells.x), field, dataset)) {
    const std::array pole{mapping->number_or("grid_north_pole_longitude", NAN),
                          mapping->number_or("grid_north_pole_latitude", NAN),
                          mapping->number_or("north_pole_grid_longitude", 0)};
    if (std::isfinite(pole[0] + pole[2]) && std::abs(pole[1]) <= 90) return pole;
  }
  field.refuse(fmt::format(
      "'{0}' and '{1}' are angles about a rotated pole, but no grid_mapping of '{2}' gives its "
      "grid_north_pole_longitude and grid_north_pole_latitude; add that variable, or 2-D "
      "longitudes and "
      "latitudes. If the pole is the true one, set the standard_name of '{0}' to longitude",
      cells.x.name(), cells.y.name(), field.name()));
}

}  // namespace

bool has_rotated_pole(const FileVariable& field, const CoordinatePair& cells,
                      const Dataset& dataset) {
  const FileVariable& x = cells.x;
  const std::string meaning = x.info->text("standard_name");
  if (x.metres() || meaning == "longitude") return false;
  if (meaning == "grid_longitude") return true;
  if (!cells.is_1d()) return false;
  // Each of these three signs is also seen alone on true longitudes.
  const bool is_named = x.name() == "rlon";
  const bool lacks_east = !x.has_units_of(Angle::longitude);
  if (is_named == lacks_east) return is_named;
  const VariableInfo* mapping = mapping_named(name_of_mapping(field, x), field, dataset);
  return mapping != nullptr && kind_of(*mapping) == "rotated_latitude_longitude";
}

bool is_projected(const FileVariable& field, const CoordinatePair& axes) {
  return axes.x.metres() && (!name_of_mapping(field, axes.x).empty() ||
                             axes.x.info->text("standard_name").starts_with("projection_"));
}

std::array<Position, 3> find_rotation(std::span<const FileVariable> parts,
                                      const CoordinatePair& cells, const Dataset& dataset) {
  const std::array pole = pole_of(parts[0], cells, dataset);
  const auto is_same = [](double a, double b) {
    return std::abs(std::remainder(a - b, 360)) < 1e-4;
  };
  for (const FileVariable& part : parts) {
    if (std::ranges::equal(pole_of(part, cells, dataset), pole, is_same)) continue;
    part.refuse(fmt::format("'{}' has another rotated pole than in {}; give files on the same grid",
                            part.name(), parts[0].file->path()));
  }
  const auto sin = sin_degrees;
  const auto cos = [](double angle) { return sin_degrees(angle + 90); };
  const auto [x, y, turn] = pole;
  const Position north{-sin(y) * cos(x), -sin(y) * sin(x), cos(y)};
  const Position west{sin(x), -cos(x), 0};
  std::array<Position, 3> axes{{{}, {}, {cos(y) * cos(x), cos(y) * sin(x), sin(y)}}};
  for (int k = 0; k < 3; ++k) {
    axes[0][k] = cos(turn) * north[k] - sin(turn) * west[k];
    axes[1][k] = sin(turn) * north[k] + cos(turn) * west[k];
  }
  return axes;
}

void check_projection(const FileVariable& u, const CoordinatePair& cells, const Dataset& dataset) {
  if (!cells.x.metres()) return;
  const std::string name = name_of_mapping(u, cells.x);
  const VariableInfo* mapping = mapping_named(name, u, dataset);
  if (name.empty()) {
    u.refuse(fmt::format(
        "'{}' is eastward, but '{}' and '{}' are lengths, and nothing says where the east lies on "
        "them; if it points along x, give --components east, or else add 2-D longitudes and "
        "latitudes and give them as --x and --y",
        u.name(), cells.x.name(), cells.y.name()));
  }
  const std::optional<bool> turned =
      mapping != nullptr
          ? is_turned(with_zone_spelled_out(*mapping, cells.x.metres().value_or(1)), cells.points())
          : std::nullopt;
  if (turned == false) return;
  u.refuse(fmt::format(
      "'{}' is eastward by its standard_name, but {}; add 2-D longitudes and latitudes and give "
      "them as --x and --y, or if it does point along x, give --components east",
      u.name(),
      turned ? fmt::format("by its grid_mapping '{}' the axes do not point east and north", name)
             : fmt::format("its grid_mapping '{}' is {}, so the east may lie anywhere", name,
                           mapping != nullptr ? "not one that is known" : "missing")));
}

}  // namespace bw::grids
