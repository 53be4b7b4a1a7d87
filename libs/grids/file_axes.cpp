#include "grids/file_axes.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <blockwork/errors.hpp>
#include <cmath>
#include <numeric>

#include "io/units.hpp"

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

// In degrees, or in its own unit of length.
Coordinate1D read_horizontal(const FileVariable& variable) {
  Coordinate1D coordinate = read_spatial(variable);
  const std::optional<double> degrees = variable.degrees();
  const std::optional<double> metres = degrees ? metres_per_degree : variable.metres();
  if (!metres) {
    variable.refuse(fmt::format(
        "the coordinate '{}' has unknown units '{}'; set its units attribute to degrees, m or km",
        variable.name(), coordinate.units));
  }
  coordinate.metres = *metres;
  if (degrees && (*degrees != 1 || coordinate.units.empty())) {
    for (double& value : coordinate.values) value *= *degrees;
    coordinate.units = "degrees";
  }
  return coordinate;
}

AxisLayout ordered_layout(const FileVariable& variable, const Coordinate1D& axis,
                          std::optional<double> period) {
  AxisLayout layout = layout_of(axis.values, period);
  if (layout.is_ordered) return layout;
  variable.refuse(fmt::format("the coordinate '{}' neither rises nor falls throughout; sort it",
                              variable.name()));
}

// The cells begin at the layout's first, and leave out those that are repeated. One cell of land in
// each hole keeps every step of the census from reaching across it.
void lay_out(const AxisLayout& layout, Coordinate1D& axis) {
  const std::int64_t count = std::ssize(layout.positions) - layout.repeated;
  axis.values.assign(layout.positions.begin(), layout.positions.begin() + count);
  if (layout.holes.empty()) return;
  const double turn = std::copysign(360, axis.values.back() - axis.values.front());
  axis.values.clear();
  for (std::int64_t at = layout.first; at < layout.first + count; ++at) {
    const std::int64_t place = at % count;
    const double value = layout.positions[place] + (at < count ? 0 : turn);
    if (at > layout.first && std::ranges::binary_search(layout.holes, place)) {
      axis.values.push_back((axis.values.back() + value) / 2);
      axis.places.push_back(Coordinate1D::in_hole);
    }
    axis.values.push_back(value);
    axis.places.push_back(place);
  }
}

// A grid file may have the units that the field's own coordinate lacks.
std::optional<FileVariable> depth_coordinate(const FileVariable& field,
                                             std::span<const DataFile> others) {
  const std::optional<FileVariable> depth = field.coordinate(-3);
  if (!depth || depth->written_units().empty()) {
    for (const DataFile& file : others) {
      if (file.find(field.name()) != nullptr) continue;
      const AxisDescription axis = describe_axis(field.dimension(-3), file.variables());
      if (axis.role == AxisRole::vertical && axis.unit &&
          axis.coordinate->shape[0] == field.info->shape.end()[-3]) {
        return FileVariable{&file, axis.coordinate};
      }
    }
  }
  return depth && is_number(depth->info->type) ? depth : std::nullopt;
}

}  // namespace

void set_rectilinear_axes(const CoordinatePair& pair, ModelAxes& axes) {
  axes.y = read_horizontal(pair.y);
  axes.x = read_horizontal(pair.x);
  axes.spherical = pair.x.degrees().has_value();
  if (pair.y.degrees().has_value() != axes.spherical) pair.refuse_units();
  if (angle_of(*pair.y.info) == Angle::longitude && angle_of(*pair.x.info) == Angle::latitude) {
    pair.y.refuse(fmt::format("x is a latitude and y a longitude; give --x {} --y {}",
                              pair.y.name(), pair.x.name()));
  }
  const AxisLayout rows = ordered_layout(pair.y, axes.y, std::nullopt);
  const double highest = std::max(std::abs(axes.y.values.front()), std::abs(axes.y.values.back()));
  if (axes.spherical && highest > 90.001) {
    pair.y.refuse(fmt::format(
        "y is not a latitude, as it passes 90 degrees; if '{}' and '{}' have each other's units, "
        "swap them (ncatted), or else give --x and --y",
        pair.y.name(), pair.x.name()));
  }
  const AxisLayout columns =
      ordered_layout(pair.x, axes.x, axes.spherical ? std::optional(360.0) : std::nullopt);
  axes.x_is_closed = columns.is_closed && columns.holes.empty();
  if (columns.first != 0 || columns.positions != axes.x.values) {
    axes.least_longitude = std::ranges::min(axes.x.values) < 0 ? -180 : 0;
  }
  lay_out(rows, axes.y);
  lay_out(columns, axes.x);
}

Coordinate1D read_depth(const FileVariable& field, std::span<const DataFile> others) {
  if (!field.has_depth()) return {.values = {0}};
  if (const auto depth = depth_coordinate(field, others)) return read_spatial(*depth);
  Coordinate1D levels{std::vector<double>(field.info->shape.end()[-3])};
  std::iota(levels.values.begin(), levels.values.end(), 0);
  return levels;
}

std::optional<std::int64_t> surface_level(const FileVariable& field,
                                          std::span<const DataFile> others) {
  const std::optional<FileVariable> levels = depth_coordinate(field, others);
  if (!levels) return std::nullopt;
  const std::vector<double> values = read_spatial(*levels).values;
  const auto [least, greatest] = std::ranges::minmax_element(values);
  // The sea lies below 0 whatever `positive` says, which is "down" for the heights of xmitgcm.
  if (*least < 0)
    return std::ranges::min_element(values, {}, [](double z) { return std::abs(z); }) -
           values.begin();
  const std::string positive = io::lowered(levels->info->text("positive"));
  const bool is_depth =
      io::lowered(levels->name() + levels->info->text("standard_name")).find("depth") !=
      std::string::npos;
  if (positive == "up") return is_depth ? std::nullopt : std::optional(greatest - values.begin());
  const bool only_counts = !levels->metres() && *least <= 1 &&
                           *greatest - *least == static_cast<double>(values.size() - 1);
  if (only_counts && positive != "down" && !is_depth) return std::nullopt;
  return least - values.begin();
}

void set_times(const Series& series, ModelAxes& axes) {
  axes.dates = series.dates();
  if (std::ranges::any_of(series.times(), [](double time) { return std::isnan(time); })) return;
  axes.time = {series.times(), series.time_units()};
  axes.calendar = series.calendar();
  axes.time_errors = series.time_errors();
  axes.has_converted_times = series.has_converted_times();
}

}  // namespace bw::grids
