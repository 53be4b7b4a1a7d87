#include "grids/measured.hpp"

#include <fmt/format.h>

#include <blockwork/detail/long_record.hpp>
#include <cmath>

#include "grids/file_axes.hpp"
#include "grids/model_fields.hpp"
#include "grids/stagger.hpp"
#include "io/coordinates.hpp"

namespace bw::grids {
namespace {

using enum ModelAxes::Axis;

struct Finder {
  const Dataset& dataset;
  std::span<const FileVariable> us;
  const FileVariable& v;
  const CoordinatePair& cells;
  const Series& velocity;
  const ModelOptions& options;
  Stagger stagger;
  const FileVariable& u = us[0];

  Variable find(const std::string& name) const {
    std::vector<FileVariable> parts = required_variables(dataset, name, "--measure");
    const std::optional<CoordinatePair> named = named_cells(dataset, options);
    for (FileVariable& part : parts) {
      if (part.rank() < 2) refuse_cells(part);
      part = on_cells(arranged(part, named, options), u, v);
      if (part.rows() != u.rows() || part.columns() != v.columns()) refuse_cells(part);
      part.check_lengths();
    }
    if (stagger != Stagger::none && (name == u.name() || name == v.name())) refuse_cells(parts[0]);
    check_lies_on_cells(cells, parts[0], dataset);
    for (const FileVariable& field : {u, v}) check_same_directions(field, parts[0]);
    // Unless the cells have coordinates, those of u's faces stand for them.
    const Stagger of_coordinates = named || cells.is_1d() ? Stagger::none : stagger;
    if (!options.measure_by_index && !is_at_centres(parts[0], of_coordinates)) {
      parts[0].refuse(fmt::format(
          "{} is not on the cells of the velocities, or does not say so; interpolate it to them, "
          "or give --measure-by-index to take each value for the cell that has its indices",
          parts[0].describe()));
    }
    keep_own_copies(parts);
    Series series = join_files(parts, {options.ignore_dates});
    return on_levels(on_snapshots(series, parts), parts[0]);
  }

  // A map that every file of u has may be in the grid file too.
  void keep_own_copies(std::vector<FileVariable>& parts) const {
    const auto is_apart = [&](const FileVariable& part) {
      return part.file->find(u.name()) == nullptr;
    };
    if (std::ranges::none_of(parts, &FileVariable::has_time) &&
        std::ssize(parts) - std::ranges::count_if(parts, is_apart) == std::ssize(us)) {
      std::erase_if(parts, is_apart);
    }
  }

  [[noreturn]] void refuse_cells(const FileVariable& part) const {
    part.refuse(
        fmt::format("{} is not on the {} by {} cells; interpolate it to them to --measure it",
                    part.describe(), u.rows(), v.columns()));
  }

  // Whether its coordinates or its dimensions show that it lies on neither faces nor corners.
  bool is_at_centres(const FileVariable& part, Stagger of_coordinates) const {
    // NEMO's mesh_mask.nc has one nav_lon beside variables of four kinds of point.
    const bool may_have_faces =
        stagger != Stagger::none || (options.ssh && !cells.is_1d() && part.file != u.file);
    if (const std::optional<CoordinatePair> own = comparable_coordinates(cells, part, dataset)) {
      if (!may_have_faces || own->is_1d() ||
          std::ranges::count(part.named_coordinates(), own->x.name()) > 0) {
        return are_centres_of(cells, of_coordinates, *own);
      }
    }
    const auto plane_of = [](const FileVariable& one) {
      return std::array{one.dimension(-2), one.dimension(-1)};
    };
    if (!may_have_faces) return plane_of(part) == plane_of(u);
    if (plane_of(part) == plane_of(u) || plane_of(part) == plane_of(v)) return false;
    const std::array of_cells{cells.y.dimension(cells.is_1d() ? -1 : -2), cells.x.dimension(-1)};
    return plane_of(u) != plane_of(v) &&
           (plane_of(part) == of_cells ||
            plane_of(part) == std::array{u.dimension(-2), v.dimension(-1)});
  }

  // A variable without times serves for all snapshots, or for those of its own file.
  Variable on_snapshots(Series& series, std::span<const FileVariable> parts) const {
    const std::size_t count = series.times().size();
    const std::size_t snapshots = velocity.times().size();
    if (count == snapshots) {
      if (count > parts.size() && series.dates().empty() && !options.ignore_dates &&
          !velocity.dates().empty() && parts[0].dimension(0) != u.dimension(0)) {
        parts[0].refuse(fmt::format(
            "the axis '{}' of '{}' has no dates; if it counts the snapshots, give --ignore-dates",
            parts[0].dimension(0), parts[0].name()));
      }
      series.check_same_dates(velocity);
      return series.values();
    }
    // What files that were not inspected hold is known only for variables that have times.
    const auto is_presumed = [](const FileVariable& one) { return detail::is_presumed(*one.file); };
    const bool is_timeless = count == parts.size() && std::ranges::none_of(parts, is_presumed) &&
                             (!parts[0].has_time() || series.dates().empty());
    if (is_timeless &&
        std::ranges::equal(parts, us, {}, &FileVariable::file, &FileVariable::file)) {
      std::vector<Variable> repeated;
      for (std::size_t file = 0; file < us.size(); ++file) {
        repeated.insert(repeated.end(), us[file].has_time() ? us[file].info->shape[0] : 1,
                        on_four_axes(parts[file]));
      }
      return Variable::join(repeated, time_axis);
    }
    const Variable first = on_four_axes(parts[0]);
    const auto is_copy = [&](const FileVariable& part) {
      return io::same_values(first, on_four_axes(part));
    };
    if (is_timeless && (count == 1 || (series.dates().empty() &&
                                       std::ranges::all_of(parts.subspan(1), is_copy)))) {
      return Variable::join(std::vector(snapshots, first), time_axis);
    }
    parts[0].refuse(fmt::format(
        "'{}' has {} snapshots, but '{}' has {}; to --measure it, give files of the same dates",
        parts[0].name(), count, u.name(), snapshots));
  }

  // The flow of a height is that of the surface.
  Variable on_levels(const Variable& values, const FileVariable& first) const {
    if (!first.has_depth()) return values;
    const std::int64_t levels = values.shape()[depth_axis];
    if (options.ssh && !u.has_depth() && (levels == 1 || first.coordinate(-3))) {
      const std::optional<std::int64_t> top =
          levels == 1 ? 0 : surface_level(first, dataset.files());
      if (!top) {
        first.refuse(fmt::format(
            "the coordinate of '{0}' does not tell which level of '{1}' is the surface; set its "
            "attribute positive to down if the least is (ncatted), or cut out that level (ncks -d "
            "{0},INDEX, or isel in xarray)",
            first.dimension(-3), first.name()));
      }
      Box surface = values.box();
      surface.lower[depth_axis] = *top;
      surface.upper[depth_axis] = surface.lower[depth_axis] + 1;
      return values.slice(surface);
    }
    const std::int64_t wanted = velocity.values().shape()[depth_axis];
    if (levels != wanted) {
      first.refuse(fmt::format(
          "'{}' has {} levels, but '{}' has {}; to --measure it, cut both to the same ones",
          first.name(), levels, u.name(), wanted));
    }
    check_same_levels(u, first);
    return values;
  }
};

}  // namespace

std::vector<ModelField> find_measured(const Dataset& dataset, std::span<const FileVariable> us,
                                      const FileVariable& v, const CoordinatePair& cells,
                                      const Series& velocity, const ModelOptions& options,
                                      Stagger stagger) {
  const Finder finder{dataset, us, v, cells, velocity, options, stagger};
  std::vector<ModelField> fields;
  fields.reserve(options.measure.size());
  for (const std::string& name : options.measure) fields.push_back({name, finder.find(name)});
  return fields;
}

}  // namespace bw::grids
