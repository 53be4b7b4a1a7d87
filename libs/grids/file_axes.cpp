#include "grids/file_axes.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <blockwork/errors.hpp>
#include <cmath>
#include <numeric>

namespace bw::grids {
namespace {

// As in CF, packed coordinates are unpacked in the type of their scale. Fill values are not marked.
std::vector<double> read_values(const Variable& variable) {
  using enum DataType;
  const VariableInfo& info = variable.info();
  std::vector<double> values(variable.shape()[0]);
  for (const ChunkView& view : variable.view(variable.box())) {
    Encoding stored{.missing = view.encoding->missing,
                    .swapped = view.encoding->swapped,
                    .is_unsigned = view.encoding->is_unsigned};
    std::visit([](auto& missing) { missing.clear(); }, stored.missing);
    stored.unpack(view.first, view.box.cells(), &values[view.box.lower[0]]);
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

Coordinate1D read_coordinate(const FileVariable& variable) {
  variable.check_lengths();
  Coordinate1D coordinate{.units = variable.written_units()};
  if (is_number(variable.info->type)) coordinate.values = read_values(variable.values());
  return coordinate;
}

Coordinate1D read_spatial(const FileVariable& variable) {
  Coordinate1D coordinate = read_coordinate(variable);
  constexpr float default_fill = 9.9692099683868690e+36F;  // NetCDF's
  const auto present = [](double value) { return std::abs(value) < default_fill; };
  if (coordinate.values.empty() || !std::ranges::all_of(coordinate.values, present)) {
    variable.refuse(fmt::format("the coordinate '{}' is empty or has missing values; fill them in",
                                variable.name()));
  }
  return coordinate;
}

Coordinate1D read_horizontal(const FileVariable& variable) {
  Coordinate1D coordinate = read_spatial(variable);
  const std::optional<double> metres =
      variable.in_degrees() ? metres_per_degree : variable.metres();
  if (!metres) {
    variable.refuse(fmt::format(
        "the coordinate '{}' has unknown units '{}'; set its units attribute to degrees, m or km",
        variable.name(), coordinate.units));
  }
  coordinate.metres = *metres;
  const std::vector<double>& values = coordinate.values;
  if (std::ranges::adjacent_find(values, std::greater_equal()) != values.end() &&
      std::ranges::adjacent_find(values, std::less_equal()) != values.end()) {
    variable.refuse(fmt::format(
        "the coordinate '{}' neither rises nor falls throughout; sort it, or unwrap it by 360",
        variable.name()));
  }
  return coordinate;
}

}  // namespace

void set_rectilinear_axes(const CoordinatePair& pair, ModelAxes& axes) {
  axes.y = read_horizontal(pair.y);
  axes.x = read_horizontal(pair.x);
  axes.spherical = pair.x.in_degrees();
  if (pair.y.in_degrees() != axes.spherical) pair.refuse_units();
  const double highest = std::max(std::abs(axes.y.values.front()), std::abs(axes.y.values.back()));
  if (axes.spherical && highest > 90.001) {
    pair.y.refuse("y is not a latitude, as it passes 90 degrees; order the axes as (..., y, x)");
  }
  if (pair.y.in_degrees_toward('e') && pair.x.in_degrees_toward('n')) {
    pair.y.refuse("the last two axes are longitude and then latitude; swap them (ncpdq -a)");
  }
}

Coordinate1D read_depth(const FileVariable& field) {
  if (!field.has_depth()) return {.values = {0}};
  const std::optional<FileVariable> depth = field.coordinate(-3);
  if (depth && is_number(depth->info->type)) return read_spatial(*depth);
  Coordinate1D levels{std::vector<double>(field.info->shape.end()[-3])};
  std::iota(levels.values.begin(), levels.values.end(), 0);
  return levels;
}

void set_times(const Series& series, ModelAxes& axes) {
  axes.dates = series.dates();
  if (std::ranges::any_of(series.times(), [](double time) { return std::isnan(time); })) return;
  axes.time = {series.times(), series.time_units()};
  axes.calendar = series.calendar();
}

}  // namespace bw::grids
