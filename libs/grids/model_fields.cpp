#include "grids/model_fields.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <set>

#include "grids/file_axes.hpp"
#include "grids/lost_in_xarray.hpp"

namespace bw::grids {
namespace {

using enum ModelAxes::Axis;

// A file that is given for its grid or its mask may have a date, and yet no velocities.
std::vector<DataFile> without_grid_files(const Dataset& dataset, const std::string& field,
                                         const CoordinatePair& cells, const ModelOptions& options) {
  const DataFile* mask_file =
      options.mask ? required_variables(dataset, *options.mask, "--mask")[0].file : nullptr;
  std::vector<DataFile> files;
  for (const DataFile& file : dataset.files()) {
    const bool is_grid = &file == mask_file || &file == cells.x.file || &file == cells.y.file;
    if (!is_grid || file.find(field) != nullptr) files.push_back(file);
  }
  return files;
}

Series join(std::span<const FileVariable> parts, const JoinOptions& options) {
  std::vector<Variable> variables;
  for (const FileVariable& part : parts) {
    check_axes(part);
    constexpr int absent = Variable::new_axis;
    const int rank = part.rank();
    variables.push_back(part.values().with_axes(
        {part.has_time() ? 0 : absent, part.has_depth() ? rank - 3 : absent, rank - 2, rank - 1}));
  }
  Series series(variables, time_axis, options);
  if (series.times().empty()) parts[0].refuse("holds no snapshots, as its time axis is empty");
  // Series lets a file without units pass, but a model's values would then be taken for metres.
  for (const FileVariable& part : parts) {
    if (in_centimetres(part) == in_centimetres(parts[0])) continue;
    part.refuse(fmt::format("'{}' has the units '{}', but in {} it has '{}'; set them (ncatted)",
                            part.name(), part.written_units(), parts[0].file->path(),
                            parts[0].written_units()));
  }
  return series;
}

void check_same_units(const FileVariable& u, const FileVariable& v, bool is_plain) {
  if (!is_plain && in_centimetres(u) != in_centimetres(v)) {  // so that only one is converted
    if (same_units((in_centimetres(u) ? v : u).units(), "m/s")) return;
  } else if (u.units().empty() || v.units().empty() || same_units(u.units(), v.units())) {
    return;
  }
  v.refuse(
      fmt::format("'{}' is in '{}', but '{}' is in '{}'; convert one of them, or if they mean "
                  "the same, write them alike (ncatted)",
                  v.name(), v.written_units(), u.name(), u.written_units()));
}

// By its axis of depth, or else by a scalar that it names. None if it does not say.
std::vector<double> levels_of(const FileVariable& field) {
  if (field.has_depth())
    return field.coordinate(-3) ? read_depth(field).values : std::vector<double>();
  for (const std::string& name : field.named_coordinates()) {
    const VariableInfo* info = field.file->find(name);
    if (info == nullptr || !info->shape.empty() || !is_number(info->type) || !is_level(*info))
      continue;
    const Variable level = field.file->variable(name);
    return {level.sample<double>(level.box()).values()[0]};
  }
  return {};
}

void check_same_counts(const FileVariable& u, const FileVariable& v, const Coords& of_u,
                       const Coords& of_v) {
  if (of_u[time_axis] == of_v[time_axis] && of_u[depth_axis] == of_v[depth_axis]) return;
  u.refuse(fmt::format(
      "'{}' has {} snapshots of {} levels, but '{}' has {} snapshots of {} levels; give the same "
      "files for both",
      u.name(), of_u[time_axis], of_u[depth_axis], v.name(), of_v[time_axis], of_v[depth_axis]));
}

void add_field(std::span<const FileVariable> parts, const Series& series, ModelGrid& model) {
  const float scale = in_centimetres(parts[0]) ? 0.01F : 1;
  model.fields.push_back({parts[0].name(), series.values(),
                          std::vector(series.times().size(), scale),
                          std::ranges::any_of(parts, may_have_lost_land)});
}

}  // namespace

void check_same_levels(const FileVariable& u, const FileVariable& other) {
  const std::vector<double> ours = levels_of(u);
  const std::vector<double> theirs = levels_of(other);
  const auto is_close = [](double p, double q) { return !(std::abs(p - q) > 1e-5 * std::abs(p)); };
  if (ours.empty() || theirs.empty() || std::ranges::equal(ours, theirs, is_close)) return;
  other.refuse(fmt::format("'{}' is on other levels than '{}' in {}; cut both to the same ones",
                           other.name(), u.name(), u.file->path()));
}

void refuse_tiles(const FileVariable& field) {
  for (const std::string& axis : field.info->dimensions) {
    if (axis != "face" && axis != "tile") continue;
    field.refuse(fmt::format("{0} has an axis of tiles; cut out one (ncwa -a {1} -d {1},0)",
                             field.describe(), axis));
  }
}

void check_axes(const FileVariable& field) {
  const std::vector<std::string>& axes = field.info->dimensions;
  if (field.rank() > 4) refuse_tiles(field);
  if (field.rank() < 2 || field.rank() > 4) {
    field.refuse(
        fmt::format("{} is not on the axes ([time,] [depth,] y, x); name others with --u and --v",
                    field.describe()));
  }
  if (field.rank() == 4 && !field.file->is_time(axes[0]) && field.file->is_time(axes[1])) {
    field.refuse("time comes second among the axes; order them as (time, depth, y, x) (ncpdq -a)");
  }
  if (field.rank() == 4 && !field.file->is_time(axes[0]) && field.is_vertical(0) &&
      !field.is_vertical(1) && field.info->shape[0] * field.info->shape[1] != 1) {
    field.refuse("depth comes first among the axes; order them as (time, depth, y, x) (ncpdq -a)");
  }
  // As xarray's groupby names them.
  static const std::set<std::string> parts_of_dates{"year", "season",    "quarter", "month", "week",
                                                    "date", "dayofyear", "day",     "hour"};
  if (field.has_depth() && field.info->shape.end()[-3] > 1 &&
      parts_of_dates.contains(axes.end()[-3])) {
    field.refuse(fmt::format(
        "the axis '{}' would be taken for depth; if it counts the snapshots, rename it to time",
        axes.end()[-3]));
  }
  if (field.has_depth() && field.info->shape.end()[-3] == 0)
    field.refuse(fmt::format("{} has no levels", field.describe()));
  field.values();  // which refuses coordinates of other lengths than its axes
}

bool in_centimetres(const FileVariable& field) {
  return field.units().starts_with("cm") || field.units().starts_with("centim");
}

Orientation orientation_by_name(std::span<const FileVariable> us) {
  const auto name_of = [](const FileVariable& u) { return u.info->text("standard_name"); };
  const auto is_eastward = [&](const FileVariable& u) {
    return name_of(u).find("eastward") != std::string::npos;
  };
  for (const FileVariable& u : us) {
    if (name_of(u).empty() || is_eastward(u) == is_eastward(us[0])) continue;
    u.refuse(
        fmt::format("'{}' has the standard_name '{}', but in {} it has '{}'; turn the "
                    "velocities of one of them, or if they point alike, give --components",
                    u.name(), name_of(u), us[0].file->path(), name_of(us[0])));
  }
  return is_eastward(us[0]) ? Orientation::east : Orientation::grid;
}

void set_fields(const Dataset& dataset, std::span<const FileVariable> us,
                std::span<const FileVariable> vs, const CoordinatePair& cells,
                const ModelOptions& options, ModelGrid& model) {
  const JoinOptions how{options.ignore_dates, {cells.x.name(), cells.y.name()}};
  for (const auto fields : {us, vs}) std::ranges::for_each(fields, &FileVariable::check_lengths);
  Series u = join(us, how);
  add_field(us, u, model);
  if (!options.ssh) {
    const Series v = join(vs, how);
    check_same_counts(us[0], vs[0], u.values().shape(), v.values().shape());
    check_same_units(us[0], vs[0], model.is_plain);
    check_same_levels(us[0], vs[0]);
    u.check_same_dates(v);
    add_field(vs, v, model);
    model.warnings = v.warnings();
  }
  if (!u.warnings().empty()) model.warnings = u.warnings();  // v's would mostly say the same
  if (!options.ignore_dates) {
    check_no_file_lacks(without_grid_files(dataset, us[0].name(), cells, options), us[0].name());
  }
  model.axes.snapshots = std::ssize(u.times());
  model.axes.time_gaps = u.gaps();
  model.axes.depth = read_depth(us[0]);
  if (us[0].has_time()) set_times(u, model.axes);
}

}  // namespace bw::grids
