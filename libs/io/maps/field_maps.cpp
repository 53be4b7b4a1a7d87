// Finds the maps of a field that a call of the library is given, and checks them against its grid.

#include <fmt/format.h>

#include <blockwork/io/dataset.hpp>
#include <blockwork/io/map_layout.hpp>
#include <iterator>
#include <sstream>

#include "io/file_index.hpp"
#include "io/units.hpp"
#include "io/variable_layout.hpp"

namespace bw {
namespace {

using Words = std::initializer_list<std::string_view>;

bool has_any(const std::string& text, Words words) {
  return std::ranges::any_of(words, [&](auto word) { return text.find(word) != text.npos; });
}

bool is_in_degrees(const VariableInfo& map) {
  const std::optional<Unit> unit = unit_of(map);
  return unit && unit->quantity == Quantity::angle && unit->scale == 1;
}

std::vector<std::string> plane_of(const VariableInfo& map) {
  return {map.dimensions.end() - 2, map.dimensions.end()};
}

// By their names, so that TLONG and ULONG come in the order of TLAT and ULAT.
std::vector<const VariableInfo*> maps_of_angle(const VariableInfo& field,
                                               std::span<const VariableInfo> others, Angle angle,
                                               bool only_named) {
  std::istringstream names(field.text("coordinates"));
  const std::vector<std::string> named(std::istream_iterator<std::string>(names), {});
  const auto is_axis = [&](const auto& name) { return std::ranges::count(field.dimensions, name); };
  std::vector<const VariableInfo*> found;
  for (const VariableInfo& map : others) {
    if (map.shape.size() < 2 || !is_number(map.type) || angle_of(map) != angle ||
        !is_in_degrees(map) || !std::ranges::all_of(plane_of(map), is_axis)) {
      continue;
    }
    const bool is_other_word = written_units(map).empty() && has_any(map.name, {"along", "relat"});
    if (only_named ? std::ranges::count(named, map.name) > 0 : !is_other_word)
      found.push_back(&map);
  }
  std::ranges::sort(found, {}, &VariableInfo::name);
  return found;
}

// The part of a map that lies under the view's cells. None unless that is at least 2 by 2.
std::optional<Variable> under(const Variable& variable, const VariableInfo& map,
                              const std::vector<std::string>& plane) {
  const io::Segment& first = variable.layout().segments[0];
  const Variable whole = DataFile(variable.layout().first_file).variable(map.name);
  Box box = whole.box();
  for (int axis = 0; axis < box.upper.size(); ++axis) box.upper[axis] = 1;
  if (whole.box().intersect(box) != box) return std::nullopt;
  for (int own = box.upper.size() - 2; own < box.upper.size(); ++own) {
    const std::vector<std::string>& names = variable.dimensions();
    const auto axis =
        static_cast<int>(std::ranges::find(names, whole.dimensions()[own]) - names.begin());
    if (axis == std::ssize(names) || variable.shape()[axis] < 2 ||
        first.box.shape()[axis] != variable.shape()[axis]) {
      return std::nullopt;
    }
    box.lower[own] = first.origin[static_cast<int>(first.axes[axis])];
    box.upper[own] = box.lower[own] + variable.shape()[axis];
  }
  if (whole.box().intersect(box) != box) return std::nullopt;
  return whole.slice(box).with_dimensions(plane);
}

std::vector<double> values_of(const Variable& map) {
  const Array<double> read = map.sample<double>(map.box());
  return {read.values().begin(), read.values().end()};
}

// Of each pair of maps on the last two axes. Every block that reads a halo asks, so they are kept
// for as long as the variable lives.
std::vector<MapLayout> layouts_of(const Variable& variable) {
  const std::vector<std::string>& names = variable.dimensions();
  if (names.size() < 2) return {};
  const std::vector<std::string> plane(names.end() - 2, names.end());
  const io::Segment& first = variable.layout().segments[0];
  const std::tuple view(&variable.info(), first.origin, first.axes, first.box, variable.shape());
  struct Known {
    std::weak_ptr<const io::FileIndex> file;
    std::remove_const_t<decltype(view)> of_view;
    std::vector<MapLayout> layouts;
  };
  constexpr std::size_t max_known = 64;
  thread_local std::vector<Known> known;
  std::erase_if(known, [](const Known& one) { return one.file.expired(); });
  if (const auto one = std::ranges::find(known, view, &Known::of_view); one != known.end())
    return one->layouts;
  std::vector<MapLayout> layouts;
  for (const auto& [xs, ys] : maps_of(variable)) {
    if (!std::ranges::is_permutation(xs.dimensions(), plane)) continue;
    const Variable x = xs.with_dimensions(plane);
    layouts.push_back(layout_of(Coordinates2D::in_memory(x.shape()[0], x.shape()[1], values_of(x),
                                                         values_of(ys.with_dimensions(plane)))));
  }
  if (known.size() == max_known) known.erase(known.begin());
  known.push_back({variable.layout().first_file, view, layouts});
  return layouts;
}

}  // namespace

std::vector<std::array<const VariableInfo*, 2>> maps_of(const VariableInfo& field,
                                                        std::span<const VariableInfo> others) {
  std::vector<std::array<const VariableInfo*, 2>> pairs;
  for (const bool only_named : {true, false}) {
    auto latitudes = maps_of_angle(field, others, Angle::latitude, only_named);
    for (const VariableInfo* x : maps_of_angle(field, others, Angle::longitude, only_named)) {
      const auto y = std::ranges::find_if(latitudes, [&](const VariableInfo* one) {
        return std::ranges::is_permutation(plane_of(*x), plane_of(*one));
      });
      if (y == latitudes.end()) continue;
      pairs.push_back({x, *y});
      latitudes.erase(y);
    }
    if (!pairs.empty()) break;
  }
  return pairs;
}

std::vector<std::array<Variable, 2>> maps_of(const Variable& variable) {
  std::vector<std::array<Variable, 2>> pairs;
  for (const auto& [x, y] : maps_of(variable.info(), variable.layout().first_file->variables)) {
    const std::optional<Variable> xs = under(variable, *x, plane_of(*x));
    const std::optional<Variable> ys = under(variable, *y, plane_of(*x));
    if (xs && ys) pairs.push_back({*xs, *ys});
  }
  return pairs;
}

bool is_stated_scalar(const VariableInfo& field) {
  if (const Direction direction = direction_of(field); direction != Direction::unknown)
    return direction != Direction::x && direction != Direction::y;
  const std::string standard = io::lowered(field.text("standard_name"));
  if (standard.ends_with("_speed")) return true;
  if (has_any(standard + io::lowered(field.text("long_name")),
              {"angle", "current", "displace", "drift", "gradient", "meridional", "momentum",
               "stress", "transport", "veloc", "wind", "zonal"})) {
    return false;
  }
  const std::optional<Unit> unit = parse_unit(written_units(field));
  if (!standard.empty() || (unit && unit->quantity == Quantity::length) ||
      (angle_of(field) && !written_units(field).empty())) {
    return true;
  }
  std::string units = io::lowered(written_units(field));
  std::erase_if(units, [](char c) { return c == ' ' || c == '_' || c == '^' || c == '*'; });
  const Words of_scalars{"%",     "0.001",   "1e-3",          "c",        "celsius",
                         "degc",  "degreec", "degreecelsius", "degreesc", "degreescelsius",
                         "g/kg",  "gkg-1",   "gram/kilogram", "k",        "kelvin",
                         "kg/m3", "kgm-3",   "psu",           "°c"};
  return std::ranges::count(of_scalars, units) > 0;
}

MapLayout checked_map_layout(const Variable& variable, const Grid& grid, bool fold_is_edge) {
  std::optional<MapLayout> found;
  const std::vector<std::string>& names = variable.dimensions();
  const int x = variable.shape().size() - 1;
  for (MapLayout& layout : layouts_of(variable)) {
    if (!grid.periodic[x] && layout.is_closed && !layout.holes[1].empty()) {
      throw BadInput(fmt::format(
          "{0} has the halves of a box at its two ends, which are neighbors: make {0} periodic",
          names[x]));
    }
    if (grid.periodic[x] && layout.columns < variable.shape()[x]) {
      throw BadInput(fmt::format(
          "{} has columns that repeat others, so it cannot be periodic: take those from {} up to "
          "{} with slice()",
          names[x], layout.first_column, layout.first_column + layout.columns));
    }
    if (fold_is_edge || !grid.periodic[x] || grid.periodic[x - 1]) {
      layout.fold.reset();
      return layout;
    }
    if (layout.has_fold_as_edge || (found && found->fold != layout.fold)) {
      throw BadInput(fmt::format(
          "the north fold of '{}' can be followed only if it has one longitude and one latitude, "
          "with all columns and the last rows, from south to north: give the whole grid, or say "
          "in the call's options that the fold is an edge",
          variable.info().name));
    }
    found = std::move(layout);
  }
  return found.value_or(MapLayout());
}

std::optional<Fold> fold_within_depth(const Variable& variable, const Grid& grid,
                                      const Coords& depth, bool fold_is_edge) {
  const int y = grid.cells.size() - 2;
  if (y < 0 || variable.shape() != grid.cells || depth.size() != y + 2 ||
      depth[y] + depth[y + 1] <= 0) {
    return std::nullopt;
  }
  const MapLayout maps = checked_map_layout(variable, grid, fold_is_edge || depth[y] <= 0);
  for (const int axis : {0, 1}) {
    if (depth[y + axis] <= 0 || maps.holes[axis].empty()) continue;
    throw BadInput(fmt::format(
        "{} has a hole before its cell {}, and a halo or ghost cells would reach across it: take "
        "one side at a time with slice()",
        variable.dimensions()[y + axis], maps.holes[axis][0]));
  }
  return maps.fold;
}

}  // namespace bw
