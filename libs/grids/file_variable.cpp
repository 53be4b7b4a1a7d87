#include "grids/file_variable.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <blockwork/errors.hpp>
#include <cmath>
#include <iterator>
#include <numeric>
#include <sstream>

#include "grids/named_maps.hpp"
#include "io/supplied_file.hpp"
#include "io/variable_layout.hpp"

namespace bw::grids {
namespace {

std::string lowered(std::string text) {
  std::ranges::transform(text, text.begin(), [](unsigned char c) { return std::tolower(c); });
  return text;
}

// Whether it lies on the field's last two axes, and any others that it has are of length 1.
bool has_plane_of(const FileVariable& candidate, const FileVariable& field) {
  return candidate.rank() >= 2 && is_number(candidate.info->type) &&
         std::equal(field.info->dimensions.end() - 2, field.info->dimensions.end(),
                    candidate.info->dimensions.end() - 2) &&
         candidate.rows() == field.rows() && candidate.columns() == field.columns();
}

bool is_map_of(const FileVariable& candidate, const FileVariable& field) {
  return has_plane_of(candidate, field) && candidate.long_leading_axes() == 0;
}

bool is_angle(const FileVariable& candidate, Angle angle) {
  return angle_of(*candidate.info) == angle && candidate.in_degrees();
}

std::optional<double> size_of_unit(const VariableInfo& coordinate, Quantity quantity) {
  const std::optional<Unit> unit = unit_of(coordinate);
  return unit && unit->quantity == quantity ? std::optional(unit->scale) : std::nullopt;
}

Variable as_map(const FileVariable& variable) {
  return variable.values().with_axes({variable.rank() - 2, variable.rank() - 1});
}

// Whether the box is a few long columns, in a file that the system has in memory.
bool is_best_read_row_by_row(const Variable& map, const Box& box) {
  if (box.shape()[0] < 256 || 256 * box.shape()[1] > map.shape()[1]) return false;
  const io::ChunkPart last = map.layout().chunks_in(box).back();
  if (last.chunk.array->is_on_shared_file_system() || last.strides[0] < last.strides[1])
    return false;
  const io::ChunkLocation place = last.chunk.array->locate_cells(last.chunk.index);
  return place.file && last.chunk.array->is_in_one_file() && place.file->is_cached(place.offset);
}

// A few rows are read by themselves, and a tile through the machine's cache. Other tiles overlap
// it, so it is not released.
void read_part(const Variable& map, const Box& box, double* out) {
  constexpr std::int64_t few_rows = 4;
  const bool is_stored = !io::is_supplied(map.layout());
  if (is_stored && box.shape()[0] <= few_rows) {
    std::ranges::copy(map.sample<double>(box).values(), out);
    return;
  }
  const std::int64_t columns = box.shape()[1];
  if (is_stored && is_best_read_row_by_row(map, box)) {
    for (std::int64_t j = box.lower[0]; j < box.upper[0]; ++j, out += columns)
      read_part(map, {{j, box.lower[1]}, {j + 1, box.upper[1]}}, out);
    return;
  }
  for (const ChunkView& view : map.view(box)) {
    for (Coords cell = view.box.lower; cell[0] < view.box.upper[0]; ++cell[0]) {
      const std::int64_t count = view.box.shape()[1];
      double* const row = out + (cell[0] - box.lower[0]) * columns + cell[1] - box.lower[1];
      if (view.encoding->unpack(view.at(cell), count, row))
        map.check_valid_range(*view.encoding, view.at(cell), cell, count);
    }
  }
}

std::vector<double> read_whole(const Variable& variable) {
  const Box box = variable.box();
  std::vector<double> values(box.cells());
  variable.read_unpacked({box, sizeof(double), reinterpret_cast<std::byte*>(values.data())}, box);
  return values;
}

// The greatest value less the least, among those up to `limit` in magnitude.
double range_of(const Variable& variable, const Box& box, double limit) {
  const Array<double> read = variable.sample<double>(box);
  std::vector<double> values(read.values().begin(), read.values().end());
  std::erase_if(values, [&](double value) { return !(std::abs(value) <= limit); });
  return values.empty() ? 0 : std::ranges::max(values) - std::ranges::min(values);
}

Coordinates2D points_of_axes(const CoordinatePair& axes) {
  const auto read = [xs = read_whole(axes.x.values()), ys = read_whole(axes.y.values())](
                        const Box& box, double* x, double* y) {
    for (std::int64_t j = box.lower[0]; j < box.upper[0]; ++j) {
      x = std::copy_n(&xs[box.lower[1]], box.shape()[1], x);
      y = std::fill_n(y, box.shape()[1], ys[j]);
    }
  };
  return {.rows = axes.y.columns(), .columns = axes.x.columns(), .read = read};
}

// Compressed coordinates mostly are one chunk each, which finding the seam inflates anyway. So they
// are kept, and the workers inherit them.
Coordinates2D points_of_maps(const CoordinatePair& maps) {
  const Variable xs = as_map(maps.x);
  const Variable ys = as_map(maps.y);
  const std::int64_t rows = xs.shape()[0];
  const std::int64_t columns = xs.shape()[1];
  if (xs.is_compressed() || ys.is_compressed() || !maps.x.has_stored_rows() ||
      !maps.y.has_stored_rows()) {
    return Coordinates2D::in_memory(rows, columns, read_whole(xs), read_whole(ys));
  }
  const auto read = [xs, ys](const Box& box, double* x, double* y) {
    read_part(xs, box, x);
    read_part(ys, box, y);
  };
  return {.rows = rows, .columns = columns, .read = read};
}

// A cylindrical projection has one longitude for each column, and one latitude for each row.
std::optional<FileVariable> named_angle_along(const FileVariable& field, int axis) {
  for (const std::string& name : field.named_coordinates()) {
    const FileVariable line{field.file, field.file->find(name)};
    if (line.info != nullptr && line.info->dimensions == std::vector{field.dimension(axis)} &&
        (line.has_units_of(Angle::longitude) || line.has_units_of(Angle::latitude))) {
      return line;
    }
  }
  return std::nullopt;
}

}  // namespace

Variable FileVariable::values() const {
  Variable stored = file->variable(name());
  return arrangement ? stored.with_axes(arrangement->axes) : stored;
}

FileVariable FileVariable::with_axes(const std::vector<int>& axes, bool first_is_time) const {
  auto view = std::make_shared<Arrangement>(Arrangement{.info = *info, .has_time = first_is_time});
  view->info.dimensions.clear();
  view->info.shape.clear();
  for (const int axis : axes) {
    view->info.dimensions.push_back(info->dimensions[axis]);
    view->info.shape.push_back(info->shape[axis]);
    view->axes.push_back(arrangement ? arrangement->axes[axis] : axis);
  }
  return {file, &view->info, view};
}

FileVariable FileVariable::transposed() const {
  std::vector<int> axes(rank());
  std::iota(axes.begin(), axes.end(), 0);
  std::swap(axes.end()[-2], axes.back());
  return with_axes(axes, has_time());
}

bool FileVariable::has_stored_rows() const {
  if (!arrangement) return true;
  const std::vector<std::int64_t>& stored = file->find(name())->shape;
  return std::all_of(stored.begin() + arrangement->axes.back() + 1, stored.end(),
                     [](std::int64_t length) { return length == 1; });
}

std::optional<double> FileVariable::degrees() const { return size_of_unit(*info, Quantity::angle); }
std::optional<double> FileVariable::metres() const { return size_of_unit(*info, Quantity::length); }

bool FileVariable::has_units_of(Angle angle) const {
  const VariableInfo only_units{.attributes = {{"units", {.text = written_units()}}}};
  return angle_of(only_units) == angle;
}

std::optional<FileVariable> FileVariable::coordinate(int axis) const {
  const VariableInfo* found = describe_axis(dimension(axis), file->variables()).coordinate;
  if (found == nullptr) return std::nullopt;
  return FileVariable{file, found};
}

std::vector<std::string> FileVariable::named_coordinates() const {
  std::string text = info->text("coordinates");
  std::ranges::replace(text, ',', ' ');  // as some write it, against CF
  std::istringstream names(text);
  return {std::istream_iterator<std::string>(names), {}};
}

bool FileVariable::has_time() const {
  if (arrangement) return arrangement->has_time;
  return rank() == 4 || (rank() == 3 && file->is_time(info->dimensions[0]));
}

std::string FileVariable::describe() const {
  std::vector<std::string> axes;
  axes.reserve(rank());
  for (int axis = 0; axis < rank(); ++axis) {
    axes.push_back(fmt::format("{}: {}", info->dimensions[axis], info->shape[axis]));
  }
  return fmt::format("'{}'({})", name(), fmt::join(axes, ", "));
}

// A store of a few bytes can claim any shape, since the chunks that it lacks count as filled.
void FileVariable::check_lengths() const {
  constexpr std::int64_t max_length = 1 << 26;
  if (std::ranges::all_of(info->shape, [](std::int64_t length) { return length <= max_length; }))
    return;
  refuse(
      fmt::format("{} is longer than {} along an axis; correct its shape", describe(), max_length));
}

void FileVariable::refuse(const std::string& why) const {
  throw BadInput(fmt::format("{}: {}", file->path(), why));
}

std::vector<FileVariable> variables_named(const Dataset& dataset, const std::string& name) {
  std::vector<FileVariable> found;
  for (const DataFile& file : dataset.files()) {
    if (const VariableInfo* info = file.find(name)) found.push_back({&file, info});
  }
  return found;
}

std::vector<FileVariable> required_variables(const Dataset& dataset, const std::string& name,
                                             const std::string& option) {
  std::vector<FileVariable> found = variables_named(dataset, name);
  if (!found.empty()) return found;
  throw BadInput(fmt::format(
      "no file has a variable '{}'; add the file that has it, or give {} with one of: {}", name,
      option, fmt::join(dataset.variable_names(), ", ")));
}

FileVariable ordered_like(const FileVariable& variable, const std::string& rows,
                          const std::string& columns) {
  const std::vector<std::string>& names = variable.info->dimensions;
  if (variable.rank() < 2 || rows == columns ||
      (variable.dimension(-2) == rows && variable.dimension(-1) == columns)) {
    return variable;
  }
  const auto row = static_cast<int>(std::ranges::find(names, rows) - names.begin());
  const auto column = static_cast<int>(std::ranges::find(names, columns) - names.begin());
  if (row == variable.rank() || column == variable.rank()) return variable;
  std::vector<int> axes;
  for (int axis = 0; axis < variable.rank(); ++axis) {
    if (axis != row && axis != column) axes.push_back(axis);
  }
  const bool has_time =
      axes.size() == 2 || (axes.size() == 1 && variable.file->is_time(names[axes[0]]));
  axes.insert(axes.end(), {row, column});
  return variable.with_axes(axes, has_time);
}

Coordinates2D CoordinatePair::points() const {
  for (const FileVariable& one : {x, y}) {
    if (one.metres() || one.degrees() || one.written_units().empty()) continue;
    one.refuse(fmt::format(
        "the coordinate '{}' has unknown units '{}'; set its units attribute to degrees, m or km",
        one.name(), one.written_units()));
  }
  Coordinates2D points = is_1d() ? points_of_axes(*this) : points_of_maps(*this);
  const std::optional<double> along_x = x.metres();
  const std::optional<double> along_y = y.metres();
  if (along_x.has_value() != along_y.has_value()) refuse_units();
  if (along_x && along_y) points.metres = {*along_x, *along_y};
  const std::array degrees{x.degrees().value_or(1), y.degrees().value_or(1)};
  if (degrees == std::array{1.0, 1.0}) return points;
  points.read = [read = std::move(points.read), degrees](const Box& box, double* xs, double* ys) {
    read(box, xs, ys);
    for (std::int64_t at = 0, cells = box.cells(); at < cells; ++at) {
      xs[at] *= degrees[0];
      ys[at] *= degrees[1];
    }
  };
  return points;
}

void CoordinatePair::refuse_units() const {
  y.refuse(
      fmt::format("'{}' has units '{}' but '{}' has '{}'; give both in degrees, or both as lengths",
                  x.name(), x.written_units(), y.name(), y.written_units()));
}

std::optional<CoordinatePair> own_axes(const FileVariable& field) {
  const std::optional<FileVariable> x = field.coordinate(-1);
  const std::optional<FileVariable> y = field.coordinate(-2);
  const auto is_known = [](const FileVariable& axis) { return axis.metres() || axis.degrees(); };
  if (!x || !y || !is_known(*x) || !is_known(*y)) return std::nullopt;
  if (x->metres() && y->metres()) {
    const std::optional<FileVariable> along_x = named_angle_along(field, -1);
    const std::optional<FileVariable> along_y = named_angle_along(field, -2);
    if (along_x && along_y) return CoordinatePair{*along_x, *along_y};
  }
  return CoordinatePair{*x, *y};
}

std::optional<CoordinatePair> own_coordinates(const FileVariable& field, const Dataset& dataset) {
  if (std::optional<CoordinatePair> named = named_maps(field, dataset);
      named && named->x.long_leading_axes() + named->y.long_leading_axes() == 0) {
    return named;
  }
  std::vector<FileVariable> candidates;
  for (const std::string& name : field.named_coordinates()) {
    if (const VariableInfo* own = field.file->find(name)) candidates.push_back({field.file, own});
    std::ranges::copy(variables_named(dataset, name), std::back_inserter(candidates));
  }
  for (const VariableInfo& info : field.file->variables()) {
    candidates.push_back({field.file, &info});
  }
  const auto first = [&](Angle angle) -> std::optional<FileVariable> {
    for (const FileVariable& candidate : candidates) {
      if (!is_angle(candidate, angle)) continue;
      FileVariable map = ordered_like(candidate, field.dimension(-2), field.dimension(-1));
      if (is_map_of(map, field)) return map;
    }
    return std::nullopt;
  };
  const std::optional<FileVariable> x = first(Angle::longitude);
  const std::optional<FileVariable> y = first(Angle::latitude);
  if (!x || !y) return own_axes(field);
  return CoordinatePair{*x, *y};
}

std::optional<CoordinatePair> maps_on(const std::function<bool(const FileVariable&)>& fits,
                                      const Dataset& dataset) {
  for (const DataFile& file : dataset.files()) {
    const auto first = [&](Angle angle, const std::string& word) -> const VariableInfo* {
      for (const VariableInfo& info : file.variables()) {
        const FileVariable map{&file, &info};
        // "along" and "relative" have those words in them too.
        const bool is_named = lowered(info.name).starts_with(word) ||
                              lowered(info.name).find("_" + word) != std::string::npos;
        if (is_map_of(map, map) && is_angle(map, angle) &&
            (is_named || !map.written_units().empty()) && fits(map)) {
          return &info;
        }
      }
      return nullptr;
    };
    const VariableInfo* x = first(Angle::longitude, "lon");
    const VariableInfo* y = first(Angle::latitude, "lat");
    if (x != nullptr && y != nullptr) return CoordinatePair{{&file, x}, {&file, y}};
  }
  return std::nullopt;
}

void check_one_longitude(const FileVariable& field, const FileVariable& chosen,
                         const Dataset& dataset, bool is_height) {
  // POP, CICE and MOM5 say in a map's name whose points it has.
  const std::string name = lowered(chosen.name());
  const bool is_of_tracers = name.starts_with("tlon") || name.ends_with("_t");
  const bool is_of_velocities =
      name.starts_with("ulon") || name.ends_with("_u") || name == "geolon_c";
  if (is_height ? is_of_tracers : is_of_velocities) return;
  const auto middle_row = [&](const FileVariable& map) {
    const std::int64_t row = field.rows() / 2;
    return as_map(map).sample<double>({{row, 0}, {row + 1, field.columns()}});
  };
  const auto is_same = [](double one, double other) {
    return !(std::abs(std::remainder(one - other, 360)) > 1e-4);  // beyond float32's rounding
  };
  for (const std::string& other : field.named_coordinates()) {
    const std::vector<FileVariable> found = variables_named(dataset, other);
    if (found.empty() && (is_of_tracers || is_of_velocities) &&
        angle_by_name(other) == Angle::longitude) {
      field.refuse(fmt::format(
          "'{}' names '{}' as its longitude, but no file has it, and '{}' is that of other points; "
          "add the grid file that has it, or give --x and --y",
          field.name(), other, chosen.name()));
    }
    if (other == chosen.name() || found.empty()) continue;
    const FileVariable map = ordered_like(found[0], field.dimension(-2), field.dimension(-1));
    if (!is_map_of(map, field) || !is_angle(map, Angle::longitude)) continue;
    const Array<double> ours = middle_row(chosen);
    const Array<double> theirs = middle_row(map);
    if (std::ranges::equal(ours.values(), theirs.values(), is_same)) continue;
    // A map with only "lon" in its name may be in radians, or a spacing. That of other points
    // would lie within a cell of ours.
    std::int64_t distant = 0;
    for (std::int64_t i = 0; i < field.columns(); ++i) {
      distant += std::abs(std::remainder(ours.values()[i] - theirs.values()[i], 360)) > 5 ? 1 : 0;
    }
    const bool is_surer =
        chosen.has_units_of(Angle::longitude) && !map.has_units_of(Angle::longitude);
    if (is_surer && 2 * distant > field.columns()) continue;
    field.refuse(fmt::format("'{}' names both '{}' and '{}' as its longitude; give --x and --y",
                             field.name(), chosen.name(), other));
  }
}

bool has_nominal_axes(const FileVariable& field, const CoordinatePair& axes) {
  if (axes.x.metres() || field.rows() == 0) return false;
  for (const std::string& name : field.named_coordinates()) {
    const VariableInfo* info = field.file->find(name);
    if (info == nullptr) continue;
    FileVariable latitude =
        ordered_like({field.file, info}, field.dimension(-2), field.dimension(-1));
    if (!has_plane_of(latitude, field) || !latitude.has_units_of(Angle::latitude)) continue;
    const Variable y = axes.y.values();
    const double mean_step = range_of(y, y.box(), INFINITY) / static_cast<double>(field.rows());
    const int y_axis = latitude.rank() - 2;
    Box line = latitude.values().box();
    for (int axis = 0; axis < y_axis; ++axis) {
      line.upper[axis] = std::min<std::int64_t>(line.upper[axis], 1);
    }
    for (const std::int64_t row : {std::int64_t{0}, field.rows() - 1}) {
      line.lower[y_axis] = row;
      line.upper[y_axis] = row + 1;
      if (range_of(latitude.values(), line, 90) > mean_step) return true;
    }
  }
  return false;
}

}  // namespace bw::grids
