#include "grids/field_axes.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>

#include "grids/field_names.hpp"
#include "grids/stagger.hpp"

namespace bw::grids {
namespace {

using enum AxisRole;

// Gives each axis of one file's field its place.
class Arranger {
 public:
  Arranger(const FileVariable& field, const ModelOptions& options)
      : field_(field), options_(options), about_(describe(*field.info, field.file->variables())) {
    if (field.rank() < 2) refuse_axes();
    std::iota(leading_.begin(), leading_.end(), 0);
  }

  // The two horizontal axes stay in their stored order.
  FileVariable arranged(const std::optional<CoordinatePair>& cells, bool is_section) {
    const std::array<int, 2> plane = find_plane(cells, is_section);
    for (const int axis : plane) {
      if (role(axis) == tiles) take_by_option(axis);  // which refuses it
      std::erase(leading_, axis);
    }
    take_marked_axes();
    for (const int axis : leading_) {
      if (length(axis) == 0) field_.refuse(fmt::format("{} has no cells", field_.describe()));
      if (length(axis) > 1) take_by_option(axis);
    }
    std::vector<int> axes;
    if (time_) axes.push_back(*time_);
    if (depth_) axes.push_back(*depth_);
    axes.insert(axes.end(), plane.begin(), plane.end());
    if (depth_ && length(*depth_) == 0) {
      field_.refuse(fmt::format("{} has no levels", field_.describe()));
    }
    return field_.with_axes(axes, time_.has_value());
  }

 private:
  AxisRole role(int axis) const { return about_.axes[axis].role; }
  std::int64_t length(int axis) const { return about_.axes[axis].length; }

  std::optional<int> axis_named(const std::string& dimension) const {
    const auto found = std::ranges::find(about_.axes, dimension, &AxisDescription::dimension);
    if (found == about_.axes.end()) return std::nullopt;
    return static_cast<int>(found - about_.axes.begin());
  }

  // A swath has a time for each of its lines, which are an axis of its maps all the same.
  std::optional<std::array<int, 2>> plane_of_named_maps() const {
    for (const std::string& name : field_.named_coordinates()) {
      const FileVariable map{field_.file, field_.file->find(name)};
      if (map.info == nullptr || map.rank() != 2 || !map.has_units_of(Angle::longitude)) continue;
      const std::optional<int> one = axis_named(map.dimension(0));
      const std::optional<int> two = axis_named(map.dimension(1));
      if (one && two && one != two) return std::array{std::min(*one, *two), std::max(*one, *two)};
    }
    return std::nullopt;
  }

  // The axes of the cells' coordinates; or those that say that they are y and x; or those of the
  // field's maps; or the last two.
  std::array<int, 2> find_plane(const std::optional<CoordinatePair>& cells, bool is_section) const {
    const auto ordered = [](int a, int b) { return std::array{std::min(a, b), std::max(a, b)}; };
    if (cells && cells->x.rank() > 0 && cells->y.rank() > 0) {
      const std::optional<int> one = axis_named(cells->x.dimension(-1));
      const std::optional<int> two =
          axis_named(cells->is_1d() ? cells->y.dimension(-1) : cells->x.dimension(-2));
      if (one && two && one != two) return ordered(*one, *two);
    }
    const std::optional<int> along_y = about_.find(y);
    const std::optional<int> along_x = about_.find(x);
    if (along_y && along_x && !is_section) return ordered(*along_y, *along_x);
    if (const auto of_maps = plane_of_named_maps(); of_maps && !is_section) return *of_maps;
    std::vector<int> rest = leading_;
    std::erase_if(rest, [&](int axis) { return role(axis) == time || role(axis) == other; });
    if (rest.size() < 2) refuse_axes();
    return {rest.end()[-2], rest.back()};
  }

  std::optional<int> take(const auto& fits) {
    auto found =
        std::ranges::find_if(leading_, [&](int at) { return fits(at) && length(at) != 1; });
    if (found == leading_.end()) found = std::ranges::find_if(leading_, fits);
    if (found == leading_.end()) return std::nullopt;
    const int axis = *found;
    leading_.erase(found);
    return axis;
  }

  // Being unlimited does not mark an axis: ncecat joins the members of an ensemble along such a
  // one.
  void take_marked_axes() {
    time_ = take([&](int axis) { return role(axis) == time; });
    depth_ = take([&](int axis) { return role(axis) == vertical; });
    if (!time_) time_ = take([&](int axis) { return is_of_calendar(axis); });
    take_two_unmarked_axes();
  }

  // As xarray's groupby names the axis of a climatology. Files are not joined along it.
  bool is_of_calendar(int axis) const {
    const std::string& name = about_.axes[axis].dimension;
    return role(axis) == unknown && length(axis) > 1 &&
           (name == "year" || name == "month" || name == "dayofyear");
  }

  // One option must settle both.
  void take_two_unmarked_axes() {
    const auto is_unmarked = [&](int axis) { return role(axis) == unknown && length(axis) > 1; };
    if (time_ || depth_ || std::ranges::count_if(leading_, is_unmarked) != 2) return;
    if (options_.leading != LeadingAxis::time) {
      field_.refuse(fmt::format(
          "nothing marks the time and the depth of {}; give --leading time if the first of those "
          "axes counts the snapshots and the second the levels, or else cut out one (ncwa, or isel "
          "in xarray)",
          field_.describe()));
    }
    time_ = take(is_unmarked);
    depth_ = take(is_unmarked);
  }

  void take_by_option(int axis) {
    const auto is_free = [&](const std::optional<int>& place) {
      return role(axis) != tiles && (!place || length(*place) == 1);
    };
    std::optional<int>& wanted = options_.leading == LeadingAxis::time ? time_ : depth_;
    if (options_.leading && is_free(wanted)) {
      wanted = axis;
      return;
    }
    const std::string& name = about_.axes[axis].dimension;
    const std::string cut =
        fmt::format("cut out one (ncwa -a {0} -d {0},0, or isel in xarray)", name);
    if (role(axis) == tiles) {
      field_.refuse(fmt::format(
          "{} has an axis of tiles, but not as many as the first velocity, or not before two axes "
          "of rows and columns; order the axes as (tile, j, i) (ncpdq -a), or {}",
          field_.describe(), cut));
    }
    std::string remedies;
    if (is_free(time_)) remedies += "give --leading time if it counts the snapshots, ";
    if (is_free(depth_)) remedies += "give --leading depth if it counts the levels, ";
    field_.refuse(fmt::format("nothing marks the axis '{}' of {} as {}; {}{}{}", name,
                              field_.describe(), "its time or its depth", remedies,
                              remedies.empty() ? "" : "or ", cut));
  }

  [[noreturn]] void refuse_axes() const {
    field_.refuse(
        fmt::format("{} is not on the axes ([time,] [depth,] y, x); name others with --u and --v",
                    field_.describe()));
  }

  const FileVariable& field_;
  const ModelOptions& options_;
  FieldDescription about_;
  std::vector<int> leading_ = std::vector<int>(field_.rank());  // the axes that have no place yet
  std::optional<int> time_;
  std::optional<int> depth_;
};

// For cells with 1-D coordinates. Those that were named say it by their dimensions.
bool is_transposed(const FileVariable& field, const std::optional<CoordinatePair>& cells) {
  if (!cells || cells->y.rank() != 1) return has_x_before_y(field);
  const std::string& rows = cells->y.dimension(0);
  const std::string& columns = cells->x.dimension(0);
  if (field.dimension(-2) == rows || field.dimension(-1) == columns) return false;
  return field.dimension(-2) == columns || field.dimension(-1) == rows || has_x_before_y(field);
}

// 2-D coordinates serve in either order, but u must belong to the last axis if it lies on faces or
// points along the grid. One who has swapped --u and --v, or gives --components, has seen to that.
bool needs_x_last(const FileVariable& u, const FileVariable& v, const ModelOptions& options) {
  if (options.ssh || !has_x_before_y(u) || axis_of_component(u) != x) return false;
  if (options.components ? options.components != Orientation::east
                         : direction_of(*u.info) != Direction::east) {
    return !options.components;
  }
  return u.file != v.file || u.info->dimensions != v.info->dimensions;
}

bool has_maps(const FileVariable& u, const std::optional<CoordinatePair>& cells,
              const Dataset& dataset) {
  if (cells) return !cells->is_1d();
  const std::optional<CoordinatePair> own = own_coordinates(u, dataset);
  return own && !own->is_1d();
}

}  // namespace

Fields find_fields(const Dataset& dataset, const ModelOptions& options, bool has_tiles) {
  const auto [u, v] = field_names(dataset, options);
  std::string option = options.ssh ? "--ssh" : "--u and --v";
  if (!options.ssh && !options.u && !options.v) option += ", or --ssh for a height of the sea,";
  Fields fields{required_variables(dataset, u, option), required_variables(dataset, v, option)};
  const auto for_each_part = [&](const auto& change) {
    for (FileVariable& part : fields.us) part = change(part);
    for (FileVariable& part : fields.vs) part = change(part);
  };
  const std::optional<CoordinatePair> cells = named_cells(dataset, options);
  const bool is_section = !options.ssh && (axis_of_component(fields.us[0]) == vertical ||
                                           axis_of_component(fields.vs[0]) == vertical);
  for_each_part([&](const FileVariable& part) {
    return Arranger(part, options).arranged(cells, is_section);
  });
  if (has_tiles) return fields;

  // Axes in units of their own are used in place of maps, unless those show them to be nominal.
  const FileVariable first = fields.us[0];
  const std::optional<CoordinatePair> axes = cells ? std::nullopt : own_axes(first);
  const bool is_rectilinear = axes && has_x_before_y(first) && !options.describes_grid() &&
                              !has_nominal_axes(first.transposed(), {axes->y, axes->x});
  if (is_rectilinear || !has_maps(first, cells, dataset)) {
    for_each_part([&](const FileVariable& part) {
      return is_transposed(part, cells) ? part.transposed() : part;
    });
    return fields;
  }
  const bool transposes = needs_x_last(first, fields.vs[0], options);
  for_each_part([&](const FileVariable& part) {
    const FileVariable alike = ordered_like(part, first.dimension(-2), first.dimension(-1));
    return transposes ? alike.transposed() : alike;
  });
  return fields;
}

FileVariable arranged(const FileVariable& variable, const std::optional<CoordinatePair>& cells,
                      const ModelOptions& options) {
  return Arranger(variable, options).arranged(cells, /*is_section=*/false);
}

std::optional<CoordinatePair> named_cells(const Dataset& dataset, const ModelOptions& options) {
  if (options.x && options.y) {
    return CoordinatePair{required_variables(dataset, *options.x, "--x")[0],
                          required_variables(dataset, *options.y, "--y")[0]};
  }
  const std::optional<KnownGrid> known = find_known_grid(dataset);
  return known ? std::optional(known->cells) : std::nullopt;
}

bool has_x_before_y(const FileVariable& field) {
  const AxisRole rows = field.role(-2);
  const AxisRole columns = field.role(-1);
  return (rows == x && (columns == y || columns == unknown)) || (rows == unknown && columns == y);
}

FileVariable on_cells(const FileVariable& variable, const FileVariable& u, const FileVariable& v) {
  if (variable.rank() < 2) return variable;
  const FileVariable by_name = ordered_like(variable, u.dimension(-2), v.dimension(-1));
  const auto is_in_order = [](const FileVariable& one) {
    return one.role(-2) == y && one.role(-1) == x;
  };
  const bool is_opposite =
      (has_x_before_y(by_name) && is_in_order(u)) || (is_in_order(by_name) && has_x_before_y(u));
  return is_opposite ? by_name.transposed() : by_name;
}

}  // namespace bw::grids
