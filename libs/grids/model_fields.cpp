#include "grids/model_fields.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "grids/file_axes.hpp"
#include "grids/lost_in_xarray.hpp"
#include "grids/measured.hpp"
#include "grids/stagger.hpp"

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

// From the units of one file's field to metres, or to metres per second.
double scale_in(const FileVariable& part, const ModelOptions& options) {
  const std::string units = options.units.value_or(part.written_units());
  if (units.empty()) return 1;
  const std::optional<double> scale =
      scale_of(units, options.ssh ? Quantity::length : Quantity::speed);
  if (scale) return *scale;
  part.refuse(fmt::format("the units '{}' of '{}' are not known as those of a {}; give --units {}",
                          units, part.name(), options.ssh ? "height" : "speed",
                          options.ssh ? "m, cm or the like" : "m/s, cm/s or the like"));
}

// A field without units is taken to be in metres, unless one beside it is not.
void check_units_are_stated(const FileVariable& one, const FileVariable& other,
                            const ModelOptions& options) {
  if (scale_in(one, options) == scale_in(other, options) ||
      (!one.written_units().empty() && !other.written_units().empty())) {
    return;
  }
  other.refuse(fmt::format(
      "'{}' has the units '{}', but '{}' in {} has '{}'; set them (ncatted), or give --units",
      other.name(), other.written_units(), one.name(), one.file->path(), one.written_units()));
}

// By its axis of depth, or else by a scalar that it names. None if it does not say.
std::vector<double> levels_of(const FileVariable& field) {
  if (field.has_depth())
    return field.coordinate(-3) ? read_depth(field, {}).values : std::vector<double>();
  const VariableInfo* info = describe(*field.info, field.file->variables()).scalar_level;
  if (info == nullptr) return {};
  const Variable level = field.file->variable(info->name);
  return {level.sample<double>(level.box()).values()[0]};
}

void check_same_counts(const FileVariable& u, const FileVariable& v, const Coords& of_u,
                       const Coords& of_v) {
  if (of_u[time_axis] == of_v[time_axis] && of_u[depth_axis] == of_v[depth_axis]) return;
  u.refuse(fmt::format(
      "'{}' has {} snapshots of {} levels, but '{}' has {} snapshots of {} levels; give the same "
      "files for both",
      u.name(), of_u[time_axis], of_u[depth_axis], v.name(), of_v[time_axis], of_v[depth_axis]));
}

// Lossy compression rounds a real fill value, such as -9999 cm/s, so that land misses its mark. The
// census's bound of 500 m/s or 500 m finds such land only if the mark lies well beyond it.
bool has_small_real_mark(const FileVariable& part, float scale) {
  constexpr double least_telling_mark = 1000;
  const auto is_small = [&](const char* name) {
    const double mark = std::abs(part.info->number_or(name, 0) * scale);
    return mark > 0 && mark < least_telling_mark;
  };
  return part.info->type <= DataType::float64 &&
         (is_small("_FillValue") || is_small("missing_value"));
}

void add_field(std::span<const FileVariable> parts, const Series& series, bool is_reversed,
               const ModelOptions& options, ModelGrid& model) {
  for (const FileVariable& part : parts) check_units_are_stated(parts[0], part, options);
  const auto scale = static_cast<float>(scale_in(parts[0], options));
  const auto may_hide_land = [&](const FileVariable& part) {
    return may_have_lost_land(part) || has_small_real_mark(part, scale);
  };
  model.fields.push_back({parts[0].name(), series.values(), is_reversed ? -scale : scale,
                          !options.land_is_marked && std::ranges::any_of(parts, may_hide_land)});
}

}  // namespace

Variable on_four_axes(const FileVariable& part) {
  constexpr int absent = Variable::new_axis;
  const int rank = part.rank();
  return part.values().with_axes(
      {part.has_time() ? 0 : absent, part.has_depth() ? rank - 3 : absent, rank - 2, rank - 1});
}

Series join_files(std::span<const FileVariable> parts, const JoinOptions& options) {
  std::vector<Variable> variables;
  std::ranges::transform(parts, std::back_inserter(variables), on_four_axes);
  Series series(variables, time_axis, options);
  if (series.times().empty()) parts[0].refuse("holds no snapshots, as its time axis is empty");
  return series;
}

void check_same_levels(const FileVariable& u, const FileVariable& other) {
  const std::vector<double> ours = levels_of(u);
  const std::vector<double> theirs = levels_of(other);
  const auto is_close = [](double p, double q) { return !(std::abs(p - q) > 1e-5 * std::abs(p)); };
  if (ours.empty() || theirs.empty() || std::ranges::equal(ours, theirs, is_close)) return;
  other.refuse(fmt::format("'{}' is on other levels than '{}' in {}; cut both to the same ones",
                           other.name(), u.name(), u.file->path()));
}

void set_fields(const Dataset& dataset, std::span<const FileVariable> us,
                std::span<const FileVariable> vs, const CoordinatePair& cells,
                const ModelOptions& options, ModelGrid& model) {
  JoinOptions how{options.ignore_dates, {cells.x.name(), cells.y.name()}};
  if (const auto depth = us[0].has_depth() ? us[0].coordinate(-3) : std::nullopt) {
    if (depth->name() != us[0].dimension(-3)) how.coordinates.push_back(depth->name());
  }
  for (const auto fields : {us, vs}) std::ranges::for_each(fields, &FileVariable::check_lengths);
  model.land_is_marked = options.land_is_marked;
  Series u = join_files(us, how);
  add_field(us, u, model.components == Orientation::falling_columns, options, model);
  if (!options.ssh) {
    const Series v = join_files(vs, how);
    check_same_counts(us[0], vs[0], u.values().shape(), v.values().shape());
    check_units_are_stated(us[0], vs[0], options);
    check_same_levels(us[0], vs[0]);
    check_same_directions(us[0], vs[0]);
    u.check_same_dates(v);
    add_field(vs, v, model.components == Orientation::falling_rows, options, model);
    model.warnings = v.warnings();
  }
  if (!u.warnings().empty()) model.warnings = u.warnings();  // v's would mostly say the same
  if (!options.ignore_dates) {
    check_no_file_lacks(without_grid_files(dataset, us[0].name(), cells, options), us[0].name());
  }
  model.measured = find_measured(dataset, us, vs[0], cells, u, options, model.stagger);
  model.axes.snapshots = std::ssize(u.times());
  model.axes.time_gaps = u.gaps();
  model.axes.depth = read_depth(us[0], dataset.files());
  set_times(u, model.axes);
}

}  // namespace bw::grids
