// Names are matched without std::regex, since every file of a series is described.

#include <algorithm>
#include <blockwork/io/description.hpp>
#include <sstream>

#include "io/coordinates.hpp"
#include "io/units.hpp"

namespace bw {
namespace {

using enum AxisRole;
using io::compass_letter;
using io::lowered;
using Words = std::initializer_list<std::string_view>;

bool is_among(std::string_view word, Words words) { return std::ranges::count(words, word) > 0; }

bool contains(std::string_view text, std::string_view part) {
  return text.find(part) != std::string_view::npos;
}

// Whether it is the stem, perhaps with one of the letters and then a number or "_anything".
bool has_stem(std::string_view name, std::string_view stem, std::string_view letters) {
  if (!name.starts_with(stem)) return false;
  name.remove_prefix(stem.size());
  if (!name.empty() && contains(letters, name.substr(0, 1))) name.remove_prefix(1);
  return name.empty() || name[0] == '_' || (name[0] >= '0' && name[0] <= '9');
}

// As lon, longitude, lonh, nav_lon, rlon and LON161_200 are, but not long_term_mean or nlon.
bool is_named_angle(std::string_view name, std::string_view word) {
  const auto is_word_after = [&](std::string_view prefix) {
    if (!name.starts_with(prefix)) return false;
    const std::string_view rest = name.substr(prefix.size());
    return rest.starts_with(word) || has_stem(rest, word.substr(0, 3), "cfhpqrstuv") ||
           (word == "longitude" && has_stem(rest, "long", "") && !rest.starts_with("long_"));
  };
  return has_stem(name, word == "longitude" ? "glam" : "gphi", "ftuv") ||  // NEMO's
         std::ranges::any_of(Words{"", "nav_", "geo", "grid_", "r", "g", "x", "y", "t", "u", "v"},
                             is_word_after);
}

AxisRole role_by_name(std::string_view name) {
  if (name.starts_with("time") || name == "ocean_time") return time;
  if (is_named_angle(name, "longitude") || has_stem(name, "x", "cfghpqtuv") ||
      name.starts_with("xi_") || is_among(name, {"easting", "nlon", "west_east"})) {
    return x;
  }
  if (is_named_angle(name, "latitude") || has_stem(name, "y", "cfghpqtuv") ||
      name.starts_with("eta_") || is_among(name, {"northing", "nlat", "south_north"})) {
    return y;
  }
  if (has_stem(name, "z", "cfilptuw") || name.starts_with("depth") || has_stem(name, "lev", "") ||
      has_stem(name, "plev", "") ||
      is_among(name,
               {"layers", "nlayer", "nlayers", "nlev", "nlevels", "model_level", "elevation"}) ||
      is_among(name, {"level",    "levels",     "olevel", "zlev",     "nav_lev", "nz",  "layer",
                      "height",   "altitude",   "pres",   "pressure", "s_rho",   "s_w", "st_ocean",
                      "sw_ocean", "bottom_top", "sigma",  "k",        "k_l",     "k_u", "k_p1"})) {
    return vertical;
  }
  if (is_among(name, {"face", "faces", "nface", "nf", "tile", "tiles"})) return tiles;
  const bool is_other =
      is_among(name, {"member", "members", "member_id", "ens", "ensemble", "ensemble_member",
                      "realization", "number", "bnds", "nbnd", "bounds", "nv"});
  return is_other ? other : unknown;
}

// These count only if no other axis of the field is time, as beside it `lead_time` is not.
bool hints_at_time(const std::string& dimension) {
  const std::string name = lowered(dimension);
  return name == "t" || contains(name, "time");
}

AxisRole role_by_standard_name(std::string_view name) {
  if (name == "time") return time;
  if (is_among(name, {"longitude", "grid_longitude"}) || name.starts_with("projection_x_"))
    return x;
  if (is_among(name, {"latitude", "grid_latitude"}) || name.starts_with("projection_y_")) return y;
  if (is_among(name, {"depth", "height", "altitude", "air_pressure", "sea_water_pressure",
                      "model_level_number"}) ||
      ((name.starts_with("ocean_") || name.starts_with("atmosphere_")) &&
       contains(name, "_coordinate"))) {
    return vertical;
  }
  return name == "realization" ? other : unknown;
}

// What the attributes say outright.
AxisRole stated_role(const VariableInfo& coordinate) {
  const std::string units = lowered(written_units(coordinate));
  if (contains(units, "since")) return time;
  if (const char letter = compass_letter(units)) return letter == 'e' ? x : y;
  const std::string axis = lowered(coordinate.text("axis"));
  if (axis == "t") return time;
  if (axis == "z") return vertical;
  if (axis == "y") return y;
  if (axis == "x") return x;
  return role_by_standard_name(lowered(coordinate.text("standard_name")));
}

bool is_own(const VariableInfo& variable) {
  return variable.dimensions.size() == 1 && variable.dimensions[0] == variable.name;
}

// How well a variable on an axis of this role serves as its coordinate. 0 if it does not.
int merit(const VariableInfo& candidate, AxisRole role, std::span<const VariableInfo> others) {
  if (!is_number(candidate.type)) return 0;
  const bool has_units = !is_among(lowered(written_units(candidate)), {"", "1", "none", "level"});
  const bool has_unit = has_units || unit_of(candidate);
  if (is_own(candidate)) return has_unit ? 100 : 10;
  if (role == unknown || role_of(candidate) != role) return 0;
  return (has_unit ? 20 : 1) + (io::is_named_as_coordinate(others, candidate.name) ? 4 : 0) +
         (stated_role(candidate) == role ? 2 : 0);
}

// The role on which the auxiliary coordinates of a dimension agree. Those of stations do not.
AxisRole role_by_auxiliaries(std::span<const VariableInfo* const> on_axis,
                             std::span<const VariableInfo> others) {
  AxisRole found = unknown;
  for (const VariableInfo* candidate : on_axis) {
    const AxisRole role = is_number(candidate->type) ? role_of(*candidate) : unknown;
    if (role == unknown || role == found) continue;
    if (role == time && !io::may_be_time(others, *candidate)) continue;
    if (found != unknown) return found == time || role == time ? time : unknown;
    found = role;
  }
  return found;
}

AxisDescription describe_without_hints(const std::string& dimension,
                                       std::span<const VariableInfo> others) {
  AxisDescription axis{dimension};
  std::vector<const VariableInfo*> on_axis;
  for (const VariableInfo& one : others) {
    if (one.dimensions.size() != 1 || one.dimensions[0] != dimension) continue;
    on_axis.push_back(&one);
    if (is_own(one)) axis.role = role_of(one);
  }
  if (axis.role == unknown) axis.role = role_by_name(lowered(dimension));
  if (axis.role == unknown) axis.role = role_by_auxiliaries(on_axis, others);
  if (axis.role == time) {
    axis.coordinate = io::time_coordinate(others, dimension);
  } else {
    int best = 0;
    for (const VariableInfo* candidate : on_axis) {
      if (const int own = merit(*candidate, axis.role, others); own > best) {
        best = own;
        axis.coordinate = candidate;
      }
    }
  }
  if (axis.coordinate == nullptr) return axis;
  axis.unit = unit_of(*axis.coordinate);
  axis.is_unit_stated = !written_units(*axis.coordinate).empty();
  return axis;
}

const VariableInfo* scalar_level_of(const VariableInfo& field,
                                    std::span<const VariableInfo> others) {
  std::istringstream names(field.text("coordinates"));
  for (std::string name; names >> name;) {
    const auto named = std::ranges::find(others, name, &VariableInfo::name);
    if (named != others.end() && named->shape.empty()) {
      if (is_number(named->type) && role_of(*named) == vertical) return &*named;
    } else if (const AxisDescription axis = describe_without_hints(name, others);
               axis.role == vertical && axis.coordinate != nullptr &&
               axis.coordinate->shape[0] == 1) {
      return axis.coordinate;  // of a surplus axis
    }
  }
  return nullptr;
}

}  // namespace

AxisRole role_of(const VariableInfo& coordinate) {
  if (const AxisRole role = stated_role(coordinate); role != unknown) return role;
  if (const AxisRole role = role_by_name(lowered(coordinate.name)); role != unknown) return role;
  // On a horizontal axis, `positive` only says which way is up in a picture.
  const std::string units = lowered(written_units(coordinate));
  const bool is_vertical =
      (is_among(lowered(coordinate.text("positive")), {"up", "down"}) &&
       io::length_of_degree(units) == 0) ||
      is_among(units, {"pa", "hpa", "mbar", "millibar", "millibars", "dbar", "decibar"});
  return is_vertical ? vertical : unknown;
}

std::optional<Unit> unit_of(const VariableInfo& coordinate) {
  const std::string units = written_units(coordinate);
  if (!units.empty()) return parse_unit(units);
  if (angle_of(coordinate)) return Unit{Quantity::angle};
  return std::nullopt;
}

std::optional<Angle> angle_of(const VariableInfo& coordinate) {
  const std::string units = lowered(written_units(coordinate));
  if (const char letter = compass_letter(units)) {
    return letter == 'e' ? Angle::longitude : Angle::latitude;
  }
  if (!units.empty() && io::length_of_degree(units) == 0 && !units.starts_with("rad"))
    return std::nullopt;
  const std::string standard = lowered(coordinate.text("standard_name"));
  const std::string name = lowered(coordinate.name);
  // Models give their maps all kinds of names, while `nlon` on an axis is an index.
  const bool is_loose = coordinate.shape.size() > 1 || !units.empty();
  for (const auto& [angle, word] : {std::pair{Angle::longitude, std::string_view("longitude")},
                                    {Angle::latitude, "latitude"}}) {
    if (standard == word || (standard.starts_with("grid_") && standard.substr(5) == word) ||
        (is_loose && contains(name, word.substr(0, 3))) || is_named_angle(name, word)) {
      return angle;
    }
  }
  return std::nullopt;
}

Direction direction_of(const VariableInfo& field) {
  const std::string name = "_" + lowered(field.text("standard_name")) + "_";
  // Earlier versions of CF's table had grid_eastward_wind for x_wind.
  if (contains(name, "_x_") || contains(name, "_grid_eastward_")) return Direction::x;
  if (contains(name, "_y_") || contains(name, "_grid_northward_")) return Direction::y;
  if (contains(name, "eastward")) return Direction::east;
  if (contains(name, "northward")) return Direction::north;
  if (name != "__") return name.starts_with("_upward_") ? Direction::up : Direction::unknown;
  // "Zonal" and "meridional" tell nothing, since POP and MITgcm say so of the grid's components.
  const std::string words = lowered(field.text("long_name"));
  if (contains(words, "grid")) return Direction::unknown;
  if (contains(words, "eastward")) return Direction::east;
  return contains(words, "northward") ? Direction::north : Direction::unknown;
}

std::optional<int> FieldDescription::find(AxisRole role) const {
  std::optional<int> found;
  for (int axis = 0; axis < std::ssize(axes); ++axis) {
    if (axes[axis].role != role) continue;
    if (axes[axis].length > 1) return axis;
    found = found.value_or(axis);
  }
  return found;
}

AxisDescription describe_axis(const std::string& dimension, std::span<const VariableInfo> others) {
  AxisDescription axis = describe_without_hints(dimension, others);
  if (axis.role == unknown && hints_at_time(dimension)) axis.role = time;
  return axis;
}

std::vector<int> surplus_axes(const VariableInfo& variable, std::span<const VariableInfo> others) {
  const std::int64_t excess = std::ssize(variable.shape) - max_axes;
  if (excess <= 0) return {};
  const std::vector<AxisDescription> axes = describe(variable, others).axes;
  std::vector<int> surplus;
  for (const AxisRole role : {other, tiles, unknown, vertical}) {
    for (int axis = 0; axis < std::ssize(axes) - 2 && std::ssize(surplus) < excess; ++axis) {
      if (axes[axis].role == role && axes[axis].length == 1) surplus.push_back(axis);
    }
  }
  std::ranges::sort(surplus);
  return std::ssize(surplus) == excess ? surplus : std::vector<int>{};
}

FieldDescription describe(const VariableInfo& field, std::span<const VariableInfo> others) {
  FieldDescription description{.unit = parse_unit(written_units(field)),
                               .direction = direction_of(field)};
  for (std::size_t axis = 0; axis < field.shape.size(); ++axis) {
    description.axes.push_back(describe_without_hints(field.dimensions[axis], others));
    description.axes.back().length = field.shape[axis];
  }
  const bool has_time = description.find(time).has_value();
  const bool has_map = description.find(x) && description.find(y);
  for (AxisDescription& axis : description.axes) {
    if (axis.role != unknown) continue;
    const bool is_leading = has_map || &description.axes.back() - &axis >= 2;
    const auto measures = [&](Quantity quantity) {
      return is_leading && axis.unit && axis.unit->quantity == quantity;
    };
    if (!has_time && (hints_at_time(axis.dimension) || measures(Quantity::duration))) {
      axis.role = time;
    } else if (measures(Quantity::length) && !description.find(vertical)) {
      axis.role = vertical;
    }
  }
  if (!description.find(time)) description.scalar_time = io::time_coordinate(others, "");
  if (!description.find(vertical)) description.scalar_level = scalar_level_of(field, others);
  return description;
}

}  // namespace bw
