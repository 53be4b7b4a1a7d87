#include "grids/file_variable.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <blockwork/errors.hpp>
#include <cmath>
#include <iterator>
#include <regex>
#include <sstream>

namespace bw::grids {
namespace {

std::string lowered(std::string text) {
  std::ranges::transform(text, text.begin(), [](unsigned char c) { return std::tolower(c); });
  return text;
}

bool is_named(const std::string& name, const std::regex& names) {
  constexpr std::size_t max_length = 100;  // std::regex recurses for each letter
  return std::regex_match(lowered(name.substr(0, max_length)), names);
}

bool says(const FileVariable& axis, const std::regex& names) {
  return is_named(axis.name(), names) || is_named(axis.info->text("axis"), names) ||
         is_named(axis.info->text("standard_name"), names);
}

bool says_x(const FileVariable& axis) {
  static const std::regex names("x([cfghqtuv]|_.*)?|(grid_|r)?lon.*|easting|projection_x_.*");
  return says(axis, names);
}

bool says_y(const FileVariable& axis) {
  static const std::regex names("y([cfghqtuv]|_.*)?|(grid_|r)?lat.*|northing|projection_y_.*");
  return says(axis, names);
}

// Whether it lies on the field's last two axes, and any others that it has are of length 1.
bool is_map_of(const FileVariable& candidate, const FileVariable& field) {
  const std::vector<std::int64_t>& shape = candidate.info->shape;
  return candidate.rank() >= 2 && is_number(candidate.info->type) &&
         std::equal(field.info->dimensions.end() - 2, field.info->dimensions.end(),
                    candidate.info->dimensions.end() - 2) &&
         candidate.rows() == field.rows() && candidate.columns() == field.columns() &&
         std::all_of(shape.begin(), shape.end() - 2, [](std::int64_t n) { return n == 1; });
}

bool is_angle(const FileVariable& candidate, char direction, const char* word) {
  const std::string units = candidate.units();
  return candidate.in_degrees_toward(direction) ||
         ((units.empty() || units == "degree" || units == "degrees") &&
          lowered(candidate.name()).find(word) != std::string::npos);
}

Variable as_map(const FileVariable& variable) {
  return variable.values().with_axes({variable.rank() - 2, variable.rank() - 1});
}

// A few rows are read by themselves, and a tile through the machine's cache. Other tiles overlap
// it, so it is not released.
void read_part(const Variable& map, const Box& box, double* out) {
  constexpr std::int64_t few_rows = 4;
  if (box.shape()[0] <= few_rows) {
    std::ranges::copy(map.sample<double>(box).values(), out);
    return;
  }
  const std::int64_t columns = box.shape()[1];
  for (const ChunkView& view : map.view(box)) {
    for (Coords cell = view.box.lower; cell[0] < view.box.upper[0]; ++cell[0]) {
      view.encoding->unpack(view.at(cell), view.box.shape()[1],
                            out + (cell[0] - box.lower[0]) * columns + cell[1] - box.lower[1]);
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
Coordinates2D points_of_maps(const Variable& xs, const Variable& ys) {
  const std::int64_t rows = xs.shape()[0];
  const std::int64_t columns = xs.shape()[1];
  if (xs.is_compressed() || ys.is_compressed()) {
    return Coordinates2D::in_memory(rows, columns, read_whole(xs), read_whole(ys));
  }
  const auto read = [xs, ys](const Box& box, double* x, double* y) {
    read_part(xs, box, x);
    read_part(ys, box, y);
  };
  return {.rows = rows, .columns = columns, .read = read};
}

}  // namespace

std::string FileVariable::written_units() const {
  const std::string text = info->text("units");
  return text.empty() ? info->text("Unit") : text;
}

std::string FileVariable::units() const { return lowered(written_units()); }

bool FileVariable::in_degrees_toward(char direction) const {
  const std::string text = units();
  const std::size_t after = text.find_first_not_of("s_ ", std::size("degree") - 1);
  return in_degrees() && after != std::string::npos && text[after] == direction;
}

std::optional<double> FileVariable::metres() const {
  const std::string text = units();
  for (const std::string name : {"meter", "meters", "metre", "metres"}) {
    if (text == name || text == "m") return 1;
    if (text == "kilo" + name || text == "km") return 1000;
  }
  return std::nullopt;
}

std::optional<FileVariable> FileVariable::coordinate(int axis) const {
  const std::string& dimension = info->dimensions[axis < 0 ? rank() + axis : axis];
  const VariableInfo* found = file->find(dimension);
  if (found == nullptr || found->dimensions != std::vector{dimension}) return std::nullopt;
  return FileVariable{file, found};
}

std::vector<std::string> FileVariable::named_coordinates() const {
  std::istringstream names(info->text("coordinates"));
  return {std::istream_iterator<std::string>(names), {}};
}

bool FileVariable::has_time() const {
  return rank() == 4 || (rank() == 3 && file->is_time(info->dimensions[0]));
}

bool FileVariable::is_vertical(int axis) const {
  static const std::regex names("z([cflt]|_.*)?|depth.*|lev(el)?");
  if (is_named(info->dimensions[axis < 0 ? rank() + axis : axis], names)) return true;
  const std::optional<FileVariable> own = coordinate(axis);
  if (!own) return false;
  if (own->info->text("axis") == "Z" || own->info->text("standard_name") == "depth") return true;
  // On a horizontal axis, it only says which way is up in a picture.
  const std::string positive = lowered(own->info->text("positive"));
  return (positive == "up" || positive == "down") && !own->in_degrees() && !says_x(*own) &&
         !says_y(*own);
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

Coordinates2D CoordinatePair::points() const {
  Coordinates2D points = is_1d() ? points_of_axes(*this) : points_of_maps(as_map(x), as_map(y));
  const std::optional<double> along_x = x.metres();
  const std::optional<double> along_y = y.metres();
  if (along_x.has_value() != along_y.has_value()) refuse_units();
  if (along_x && along_y) points.metres = {*along_x, *along_y};
  return points;
}

bool CoordinatePair::is_swapped() const { return says_y(x) && says_x(y); }

void CoordinatePair::refuse_units() const {
  y.refuse(
      fmt::format("'{}' has units '{}' but '{}' has '{}'; give both in degrees, or both as lengths",
                  x.name(), x.written_units(), y.name(), y.written_units()));
}

std::optional<CoordinatePair> own_axes(const FileVariable& field) {
  const std::optional<FileVariable> x = field.coordinate(-1);
  const std::optional<FileVariable> y = field.coordinate(-2);
  const auto is_known = [](const FileVariable& axis) { return axis.metres() || axis.in_degrees(); };
  if (!x || !y || !is_known(*x) || !is_known(*y)) return std::nullopt;
  return CoordinatePair{*x, *y};
}

std::optional<CoordinatePair> own_coordinates(const FileVariable& field, const Dataset& dataset) {
  std::vector<FileVariable> candidates;
  for (const std::string& name : field.named_coordinates()) {
    if (const VariableInfo* own = field.file->find(name)) candidates.push_back({field.file, own});
    std::ranges::copy(variables_named(dataset, name), std::back_inserter(candidates));
  }
  for (const VariableInfo& info : field.file->variables()) {
    candidates.push_back({field.file, &info});
  }
  const auto first = [&](char direction, const char* word) {
    return std::ranges::find_if(candidates, [&](const FileVariable& candidate) {
      return is_map_of(candidate, field) && is_angle(candidate, direction, word);
    });
  };
  const auto x = first('e', "lon");
  const auto y = first('n', "lat");
  if (x == candidates.end() || y == candidates.end()) return own_axes(field);
  return CoordinatePair{*x, *y};
}

std::optional<CoordinatePair> maps_on(const std::function<bool(const FileVariable&)>& fits,
                                      const Dataset& dataset) {
  for (const DataFile& file : dataset.files()) {
    const auto first = [&](char direction, const std::string& word) -> const VariableInfo* {
      for (const VariableInfo& info : file.variables()) {
        const FileVariable map{&file, &info};
        // "along" and "relative" have those words in them too.
        const bool is_named = lowered(info.name).starts_with(word) ||
                              lowered(info.name).find("_" + word) != std::string::npos;
        if (is_map_of(map, map) && is_angle(map, direction, word.c_str()) &&
            (is_named || map.in_degrees()) && fits(map)) {
          return &info;
        }
      }
      return nullptr;
    };
    const VariableInfo* x = first('e', "lon");
    const VariableInfo* y = first('n', "lat");
    if (x != nullptr && y != nullptr) return CoordinatePair{{&file, x}, {&file, y}};
  }
  return std::nullopt;
}

void check_one_longitude(const FileVariable& field, const FileVariable& chosen,
                         const Dataset& dataset, bool is_height) {
  // POP, CICE and MOM5 say in a map's name whose points it has.
  const std::string name = lowered(chosen.name());
  if (is_height ? name.starts_with("tlon") || name.ends_with("_t")
                : name.starts_with("ulon") || name.ends_with("_u") || name == "geolon_c") {
    return;
  }
  const auto middle_row = [&](const FileVariable& map) {
    const std::int64_t row = field.rows() / 2;
    return as_map(map).sample<double>({{row, 0}, {row + 1, field.columns()}});
  };
  const auto is_same = [](double one, double other) {
    return !(std::abs(std::remainder(one - other, 360)) > 1e-4);  // beyond float32's rounding
  };
  for (const std::string& other : field.named_coordinates()) {
    const std::vector<FileVariable> found = variables_named(dataset, other);
    if (other == chosen.name() || found.empty() || !is_map_of(found[0], field) ||
        !is_angle(found[0], 'e', "lon")) {
      continue;
    }
    const Array<double> ours = middle_row(chosen);
    const Array<double> theirs = middle_row(found[0]);
    if (std::ranges::equal(ours.values(), theirs.values(), is_same)) continue;
    // A map with only "lon" in its name may be in radians, or a spacing. That of other points
    // would lie within a cell of ours.
    std::int64_t distant = 0;
    for (std::int64_t i = 0; i < field.columns(); ++i) {
      distant += std::abs(std::remainder(ours.values()[i] - theirs.values()[i], 360)) > 5 ? 1 : 0;
    }
    const bool is_surer = chosen.in_degrees_toward('e') && !found[0].in_degrees_toward('e');
    if (is_surer && 2 * distant > field.columns()) continue;
    field.refuse(fmt::format("'{}' names both '{}' and '{}' as its longitude; give --x and --y",
                             field.name(), chosen.name(), other));
  }
}

bool has_nominal_axes(const FileVariable& field, const CoordinatePair& axes) {
  if (axes.x.metres() || field.rows() == 0) return false;
  for (const std::string& name : field.named_coordinates()) {
    const FileVariable latitude{field.file, field.file->find(name)};
    if (latitude.info == nullptr || latitude.rank() != 2 || !is_map_of(latitude, field) ||
        !latitude.in_degrees_toward('n')) {
      continue;
    }
    const Variable y = axes.y.values();
    const double mean_step = range_of(y, y.box(), INFINITY) / static_cast<double>(field.rows());
    for (const std::int64_t row : {std::int64_t{0}, field.rows() - 1}) {
      const Box line{{row, 0}, {row + 1, field.columns()}};
      if (range_of(latitude.values(), line, 90) > mean_step) return true;
    }
  }
  return false;
}

}  // namespace bw::grids
