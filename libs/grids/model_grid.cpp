#include <fmt/format.h>

#include <algorithm>
#include <blockwork/errors.hpp>
#include <blockwork/grids/model_grid.hpp>
#include <cmath>
#include <numbers>
#include <numeric>

#include "grids/file_axes.hpp"
#include "grids/lost_in_xarray.hpp"
#include "grids/model_fields.hpp"
#include "grids/projection.hpp"
#include "grids/stagger.hpp"

namespace bw::grids {
namespace {

using enum ModelAxes::Axis;
using Names = std::array<std::string, 2>;

// What the summary says, beside what the ModelGrid does.
struct Remarks {
  std::string about_coordinates;
  bool in_centimetres = false;
  std::int64_t repeated_columns = 0;
};

// As w, uz and vovecrtz are.
bool is_upward(const std::string& name) {
  return name.starts_with('w') || name.starts_with('W') || name.ends_with('z') ||
         name.ends_with('Z');
}

// If only one is named, the other is u or v. But ugos belongs with vgos, if there is one.
Names pair_with_named(const Dataset& dataset, const ModelOptions& options) {
  Names pair{options.u.value_or("u"), options.v.value_or("v")};
  if (options.u && options.v) return pair;
  const std::string& named = pair[options.u ? 0 : 1];
  const std::string& other = pair[options.u ? 1 : 0];
  if (dataset.files_with(named).empty() || dataset.files_with(other).empty()) return pair;
  for (std::size_t at = 0; at < named.size(); ++at) {
    const std::size_t letter = std::string_view(options.u ? "uU" : "vV").find(named[at]);
    if (letter == std::string_view::npos) continue;
    std::string twin = named;
    twin[at] = (options.u ? "vV" : "uU")[letter];
    if (twin == other || dataset.files_with(twin).empty()) continue;
    variables_named(dataset, twin)[0].refuse(
        fmt::format("'{}' may go with '{}' or '{}'; give both --u and --v", named, twin, other));
  }
  return pair;
}

Names field_names(const Dataset& dataset, const ModelOptions& options) {
  if (options.ssh) return {*options.ssh, *options.ssh};
  if (options.u || options.v) return pair_with_named(dataset, options);
  for (const Names& pair : {Names{"u", "v"},
                            {"uo", "vo"},
                            {"uoce", "voce"},
                            {"vozocrtx", "vomecrty"},
                            {"UVEL", "VVEL"},
                            {"U", "V"}}) {
    if (!dataset.files_with(pair[0]).empty() && !dataset.files_with(pair[1]).empty()) return pair;
  }
  return {"u", "v"};
}

std::string summarize(const ModelGrid& model, const Remarks& remarks) {
  const ModelAxes& axes = model.axes;
  std::string seam = axes.periodic() ? ", periodic in x" : "";
  const std::int64_t repeated = remarks.repeated_columns;
  if (repeated > 0) {
    seam += fmt::format(" with {} repeated column{} left out", repeated, repeated > 1 ? "s" : "");
  }
  const std::string velocities =
      model.has_heights()
          ? fmt::format("geostrophic velocities from {}", model.fields[0].name)
          : fmt::format("{} and {} with --stagger {} --components {}", model.fields[0].name,
                        model.fields[1].name, name_of(model.stagger),
                        model.components == Orientation::grid ? "grid" : "east");
  const char* units = !remarks.in_centimetres ? ""
                      : model.is_plain        ? ", left in centimetres"
                                              : ", converted from centimetres";
  return fmt::format("{} cells on a {} grid {} ({}{}){}; {}{}", fmt::join(axes.shape(), " x "),
                     axes.curvilinear ? "curvilinear" : "rectilinear",
                     axes.spherical ? "in degrees" : "on a plane",
                     fmt::join(model.coordinate_names, " and "), remarks.about_coordinates, seam,
                     velocities, units);
}

// On a square grid, the shapes do not tell.
void check_not_transposed(const FileVariable& u, const FileVariable& other) {
  const auto ours = u.info->dimensions.end();
  const auto theirs = other.info->dimensions.end();
  if (u.rows() != u.columns() || ours[-1] == ours[-2] || ours[-1] != theirs[-2] ||
      ours[-2] != theirs[-1])
    return;
  other.refuse(fmt::format("{} and {} order their axes differently; order them alike (ncpdq -a)",
                           u.describe(), other.describe()));
}

void check_shapes(const FileVariable& u, const FileVariable& v) {
  check_axes(u);
  check_axes(v);
  if (u.rank() != v.rank()) {
    u.refuse(fmt::format("{} and {} differ in their number of axes; name others with --u and --v",
                         u.describe(), v.describe()));
  }
  const std::int64_t wider = u.columns() - v.columns();
  if (std::abs(wider) > 1 || v.rows() - u.rows() != wider) {
    u.refuse(fmt::format("the shapes of {} and {} fit no stagger; cut both to the same cells",
                         u.describe(), v.describe()));
  }
  check_not_transposed(u, v);
  if (u.rows() == 0 || v.columns() == 0) u.refuse(fmt::format("{} has no cells", u.describe()));
}

Stagger choose_stagger(const Dataset& dataset, const FileVariable& u, const FileVariable& v,
                       const ModelOptions& options) {
  if (options.ssh) return Stagger::none;
  if (!options.stagger) return find_stagger(u, v, dataset);
  if (u.columns() != v.columns() && *options.stagger != stagger_by_shapes(u, v)) {
    u.refuse(fmt::format("the shapes of {} and {} rule out --stagger {}; leave it out",
                         u.describe(), v.describe(), name_of(*options.stagger)));
  }
  return *options.stagger;
}

bool is_plain(const Dataset& dataset, std::span<const FileVariable> us,
              std::span<const FileVariable> vs, const ModelOptions& options) {
  if (options.describes_grid() || us.size() != dataset.files().size() || vs.size() != us.size() ||
      us[0].info->dimensions != vs[0].info->dimensions) {
    return false;
  }
  for (int axis = 0; axis < us[0].rank(); ++axis) {
    if (!us[0].coordinate(axis)) return false;
  }
  const std::optional<CoordinatePair> axes = own_axes(us[0]);
  return axes && !has_nominal_axes(us[0], *axes);
}

// Whether the axes before the last two, but for at most `allowed` of them, have length 1.
bool has_few_leading_axes(const FileVariable& variable, int allowed) {
  const std::vector<std::int64_t>& shape = variable.info->shape;
  return std::count_if(shape.begin(), shape.end() - 2, [](auto n) { return n != 1; }) <= allowed;
}

void check_on_cells(const CoordinatePair& pair, std::int64_t rows, std::int64_t columns) {
  const auto is_map = [&](const FileVariable& each) {
    return each.rank() >= 2 && each.rows() == rows && each.columns() == columns &&
           has_few_leading_axes(each, 0);
  };
  if (pair.is_1d() ? pair.y.info->shape == std::vector{rows} && pair.x.columns() == columns
                   : is_map(pair.x) && is_map(pair.y)) {
    return;
  }
  pair.x.refuse(fmt::format(
      "{} and {} are not on the {} by {} cells of the velocities; give --x and --y, or if the axes "
      "are stored as (x, y), swap --u and --v",
      pair.x.describe(), pair.y.describe(), rows, columns));
}

// The cells' coordinates, and how they are staggered if they are really those of u's faces.
struct CellCoordinates {
  CoordinatePair pair;
  Stagger stagger = Stagger::none;
};

CellCoordinates find_coordinates(const Dataset& dataset, const FileVariable& u,
                                 const FileVariable& v, Stagger stagger,
                                 const ModelOptions& options) {
  std::optional<CoordinatePair> named;
  if (options.x && options.y) {
    named = {required_variables(dataset, *options.x, "--x")[0],
             required_variables(dataset, *options.y, "--y")[0]};
  } else if (const std::optional<KnownGrid> known = find_known_grid(dataset)) {
    named = known->cells;
  }
  if (named) {
    check_on_cells(*named, u.rows(), v.columns());
    return {*named};
  }
  const std::optional<CoordinatePair> own = own_coordinates(u, dataset);
  if (own && !own->is_1d()) {
    check_one_longitude(u, own->x, dataset, options.ssh.has_value());
    if (stagger != Stagger::none) check_no_unused_maps(*own, u, v, dataset);
    return {*own, stagger};
  }
  if (const std::optional<FileVariable> x = v.coordinate(-1); own && x) {
    if (stagger != Stagger::none || options.ssh) check_no_unused_maps({*x, own->y}, u, v, dataset);
    return {{*x, own->y}};
  }

  const auto about = [&](int axis) {
    const std::optional<FileVariable> found = u.coordinate(axis);
    return fmt::format("'{}' has {}", u.info->dimensions.end()[axis],
                       found ? fmt::format("units '{}'", found->units()) : "no 1-D coordinate");
  };
  u.refuse(fmt::format(
      "found no coordinates for '{}': of its axes, {} and {}. If the grid is curvilinear, add the "
      "model's grid file or give --x and --y; if not, set the axes' units to degrees, m or km",
      u.name(), about(-2), about(-1)));
}

// On a plane, depth has the units of x and y. A section is meant only if its velocity is named.
void check_is_horizontal(const FileVariable& u, const FileVariable& v) {
  for (const int axis : {-2, -1}) {
    if (!u.is_vertical(axis) || is_upward(u.name()) || is_upward(v.name())) continue;
    u.refuse(fmt::format(
        "'{}' is vertical, but is one of the last two axes of {}; order them as (time, depth, y, "
        "x) (ncpdq -a), or if a section is meant, give --x and --y",
        u.info->dimensions.end()[axis], u.describe()));
  }
}

// An eastward u is taken to point along x. On a map projection, the east may lie far from that.
void check_east_is_along_x(const FileVariable& u, const CoordinatePair& cells,
                           const ModelAxes& axes, const Dataset& dataset) {
  if (u.info->text("standard_name").find("eastward") == std::string::npos) return;
  const std::optional<CoordinatePair> maps = own_coordinates(u, dataset);
  if (axes.spherical || axes.curvilinear || !maps || maps->is_1d())
    return check_projection(u, cells, dataset);
  constexpr double radians = std::numbers::pi / 180;
  const Coordinates2D points = maps->points();
  const double sign = axes.x.values.back() < axes.x.values.front() ? -1 : 1;
  std::int64_t measured = 0;
  std::int64_t turned = 0;
  for (const Box& rows : sample_rows(points)) {
    std::vector<double> x(rows.cells());
    std::vector<double> y(rows.cells());
    points.read(rows, x.data(), y.data());
    for (std::int64_t at = 1; at < rows.cells(); ++at) {
      const double east = sign * std::remainder(x[at] - x[at - 1], 360) * std::cos(y[at] * radians);
      const double north = y[at] - y[at - 1];
      if (at % points.columns == 0 || !(std::hypot(east, north) > 0)) continue;
      ++measured;
      turned += std::abs(std::atan2(north, east)) > max_angle_to_east ? 1 : 0;
    }
  }
  if (10 * turned <= measured) return;  // a few steps lead to the constant of a tile of land
  u.refuse(fmt::format(
      "'{0}' is eastward by its standard_name, but by '{1}' and '{2}' its axis x does not point "
      "east; give --x {1} --y {2}, or if it does point along x, --components east",
      u.name(), maps->x.name(), maps->y.name()));
}

// The rest of a large grid is checked as its geometry is computed.
void check_latitudes(const CoordinatePair& pair, const Coordinates2D& points) {
  try {
    for (const Box& rows : sample_rows(points)) points.positions(rows);
  } catch (const BadInput& error) {
    pair.y.refuse(fmt::format("in '{}', {}", pair.y.name(), error.what()));
  }
}

// Whether `holds` for one of the strips of rows that cover a plane. It reads no further than that.
bool any_strip(std::int64_t rows, const auto& holds) {
  constexpr std::int64_t max_rows_at_once = 256;
  for (std::int64_t first = 0, end = 0; first < rows; first = end) {
    end = std::min(first + std::clamp<std::int64_t>(first, 1, max_rows_at_once), rows);
    if (holds(first, end)) return true;
  }
  return false;
}

// A cell without a position is land, so the catalog would be empty whatever the velocities are.
void check_has_positions(const CoordinatePair& pair, const Coordinates2D& points) {
  const auto has_position = [&](const Box& box) {
    return std::ranges::any_of(points.positions(box),
                               [](const Position& one) { return std::isfinite(one[0]); });
  };
  if (std::ranges::any_of(sample_rows(points), has_position) ||
      any_strip(points.rows, [&](std::int64_t first, std::int64_t end) {
        return has_position({{first, 0}, {end, points.columns}});
      })) {
    return;
  }
  pair.x.refuse(fmt::format(
      "'{}' and '{}' give no cell a position, as they are missing or constant; give the model's "
      "own grid file. In xarray, keep them out of arithmetic, and drop a mesh's axis of time "
      "before merging it",
      pair.x.name(), pair.y.name()));
}

void set_curvilinear_axes(const CellCoordinates& cells, const Coordinates2D& points,
                          std::int64_t columns, ModelAxes& axes) {
  if (!points.metres) check_latitudes(cells.pair, points);
  check_has_positions(cells.pair, points);
  const CurvilinearGrid& grid = axes.curvilinear.emplace(points, cells.stagger, columns);
  if (grid.first_column() + grid.columns() > columns) {
    cells.pair.x.refuse("u has more columns around the globe than v; give --x and --y");
  }
  axes.spherical = grid.spherical();
  const auto [x_metres, y_metres] =
      points.metres.value_or(std::array{metres_per_degree, metres_per_degree});
  axes.x = {std::vector<double>(grid.columns()), cells.pair.x.written_units(), x_metres};
  axes.y = {std::vector<double>(grid.rows()), cells.pair.y.written_units(), y_metres};
  std::iota(axes.x.values.begin(), axes.x.values.end(), 0);
  std::iota(axes.y.values.begin(), axes.y.values.end(), 0);
}

Variable find_mask(const FileVariable& mask, std::int64_t levels, std::int64_t rows,
                   std::int64_t columns, bool at_surface) {
  const int rank = mask.rank();
  if (rank >= 2 && mask.rows() == rows && mask.columns() == columns &&
      has_few_leading_axes(mask, 1)) {
    int level_axis = Variable::new_axis;
    for (int axis = 0; axis < rank - 2; ++axis) {
      if (mask.info->shape[axis] != 1) level_axis = axis;
    }
    Variable values = mask.values().with_axes({Variable::new_axis, level_axis, rank - 2, rank - 1});
    const std::int64_t found = values.shape()[depth_axis];
    if (found == 1) return values;
    if (!mask.file->is_time(mask.info->dimensions[level_axis])) {
      if (at_surface && found > 1) return values.slice({{0, 0, 0, 0}, {1, 1, rows, columns}});
      if (found == levels) return values;
    }
  }
  mask.refuse(fmt::format("{} is not on the {} by {} by {} cells; give another --mask",
                          mask.describe(), levels, rows, columns));
}

// An image has 255 for the sea. But that is NetCDF's default fill, and so all would be land.
void check_not_an_image(const FileVariable& mask, const Variable& values) {
  const Attributes& attributes = mask.info->attributes;
  if (mask.info->type != DataType::uint8 || attributes.contains("_FillValue") ||
      attributes.contains("missing_value")) {
    return;
  }
  const std::int64_t rows = values.shape()[y_axis];
  const std::int64_t columns = values.shape()[x_axis];
  constexpr std::int64_t rows_at_once = 256;
  bool has_fill = false;
  for (std::int64_t first = 0; first < rows; first += rows_at_once) {
    const std::int64_t end = std::min(first + rows_at_once, rows);
    const Array<float> cells = values.sample({{0, 0, first, 0}, {1, 1, end, columns}});
    for (std::int64_t j = first; j < end; ++j) {
      for (std::int64_t i = 0; i < columns; ++i) {
        if (cells(0, 0, j, i) > 0) return;
        has_fill = has_fill || std::isnan(cells(0, 0, j, i));
      }
    }
  }
  if (!has_fill) return;
  mask.refuse(fmt::format(
      "the mask '{}' has only 0 and 255, which is NetCDF's default fill, so all would be land; "
      "give the sea 1, or give the mask a _FillValue",
      mask.name()));
}

// Whether `holds` for a value of the first snapshot, in the first `levels` levels.
bool any_value(const Variable& values, std::int64_t levels, const auto& holds) {
  for (std::int64_t k = 0; k < levels; ++k) {
    const auto in_strip = [&](std::int64_t first, std::int64_t end) {
      const Array<double> strip =
          values.sample<double>({{0, k, first, 0}, {1, k + 1, end, values.shape()[x_axis]}});
      return std::ranges::any_of(strip.values(), holds);
    };
    if (any_strip(values.shape()[y_axis], in_strip)) return true;
  }
  return false;
}

// A tile that is all land has no sea in its mask either, but then nothing flows there.
void check_has_sea(const FileVariable& mask, const Variable& values, const ModelField& field) {
  if (any_value(values, values.shape()[depth_axis], [](double one) { return one >= 0.01; }) ||
      !any_value(field.values, 1, [](double one) { return std::isfinite(one) && one != 0; })) {
    return;
  }
  mask.refuse(fmt::format(
      "the mask '{}' has no sea, though '{}' has values; give the model's own mask, or none. In "
      "xarray, keep it out of arithmetic, and drop a mesh's axis of time before merging it",
      mask.name(), field.name));
}

bool has_same_sea(const Variable& ours, const Variable& theirs) {
  const auto is_sea = [](double value) { return value >= 0.01; };
  const Coords shape = ours.shape();
  const auto plane = [&](const Variable& mask, std::int64_t t, std::int64_t k) {
    return mask.sample<double>({{t, k, 0, 0}, {t + 1, k + 1, shape[y_axis], shape[x_axis]}});
  };
  for (std::int64_t k = 0; k < shape[depth_axis]; ++k) {
    const Array<double> own = plane(ours, 0, k);
    for (std::int64_t t = 0; t < theirs.shape()[time_axis]; ++t) {
      const Array<double> other = plane(theirs, t, k);
      if (!std::ranges::equal(own.values(), other.values(), {}, is_sea, is_sea)) return false;
    }
  }
  return true;
}

// The later files of the series that the mask came from: that of u, or else those that have the
// same variables, or that give it a time axis too. A mask of its own is not compared with one
// beside the velocities.
std::vector<FileVariable> later_masks(const Dataset& dataset, const FileVariable& mask,
                                      std::span<const FileVariable> us) {
  std::vector<FileVariable> later = variables_named(dataset, mask.name());
  std::erase_if(later, [&](const FileVariable& one) {
    if (one.file == mask.file) return true;
    if (mask.file == us[0].file) return one.file->find(us[0].name()) == nullptr;
    if (mask.has_time() && one.has_time() && one.file->find(us[0].name()) == nullptr) return false;
    return !std::ranges::equal(one.file->variables(), mask.file->variables(), {},
                               &VariableInfo::name, &VariableInfo::name);
  });
  return later;
}

// The first file's mask serves for all snapshots, so one of sea ice must not pass for being in
// daily files. A mask that lacks the time axis of its field says that it is constant.
void check_mask_is_constant(const Dataset& dataset, const FileVariable& mask,
                            const Variable& values, std::span<const FileVariable> us) {
  for (const FileVariable& later : later_masks(dataset, mask, us)) {
    if (later.rank() < 2 || (us[0].has_time() && !later.has_time())) continue;
    constexpr int absent = Variable::new_axis;
    const int rank = later.rank();
    int time = later.has_time() ? 0 : absent;
    int depth = later.has_depth() ? rank - 3 : absent;
    if (rank == 4 && later.file->is_time(later.info->dimensions[1])) std::swap(time, depth);
    const Variable theirs = later.values().with_axes({time, depth, rank - 2, rank - 1});
    const bool is_alike = later.rows() == mask.rows() && later.columns() == mask.columns() &&
                          theirs.shape()[depth_axis] >= values.shape()[depth_axis];
    if (!is_alike || has_same_sea(values, theirs)) continue;
    later.refuse(fmt::format(
        "the mask '{}' has other land than in {}, and one mask serves for all snapshots; give a "
        "constant one, or mask the velocities themselves",
        mask.name(), mask.file->path()));
  }
}

// A mask of the right shape may yet say that it lies elsewhere.
void check_mask(const FileVariable& mask, const FileVariable& u, const CoordinatePair& cells,
                const Dataset& dataset, const ModelOptions& options) {
  check_not_transposed(u, mask);
  if (!options.x) check_mask_region(cells, mask, dataset);
  if (u.has_depth() && mask.has_depth() &&
      u.info->dimensions.end()[-3] == mask.info->dimensions.end()[-3] &&
      mask.info->shape.end()[-3] > 1) {
    check_same_levels(u, mask);
  }
}

// Returns how many there were.
std::int64_t drop_repeated_columns(ModelGrid& model) {
  if (!model.axes.curvilinear || !model.axes.periodic()) return 0;
  const CurvilinearGrid& grid = *model.axes.curvilinear;
  const std::int64_t repeated = model.fields.back().values.shape()[x_axis] - grid.columns();
  const auto drop = [&](Variable& variable) {
    Box kept = variable.box();
    kept.lower[x_axis] = grid.first_column();
    kept.upper[x_axis] = std::min(kept.upper[x_axis], grid.first_column() + grid.columns());
    variable = variable.slice(kept);
  };
  for (ModelField& field : model.fields) drop(field.values);
  if (model.mask) drop(*model.mask);
  return repeated;
}

ModelGrid apply_rules(const Dataset& dataset, std::span<const FileVariable> us,
                      std::span<const FileVariable> vs, const ModelOptions& options) {
  const FileVariable& u = us[0];
  const FileVariable& v = vs[0];
  check_shapes(u, v);
  ModelGrid model;
  Remarks remarks{.in_centimetres = in_centimetres(u)};
  model.is_plain = is_plain(dataset, us, vs, options);
  model.zero_is_land = options.zero_is_land;
  if (!model.is_plain) {
    refuse_tiles(u);
    model.stagger = choose_stagger(dataset, u, v, options);
  }

  const std::optional<CoordinatePair> plain_axes = model.is_plain ? own_axes(u) : std::nullopt;
  const CellCoordinates cells = plain_axes
                                    ? CellCoordinates{*plain_axes}
                                    : find_coordinates(dataset, u, v, model.stagger, options);
  std::vector<Variable> used{cells.pair.x.values(), cells.pair.y.values()};
  model.coordinate_names = {cells.pair.x.name(), cells.pair.y.name()};
  if (cells.pair.is_1d()) {
    set_rectilinear_axes(cells.pair, model.axes);
    if (!options.x && cells.pair.is_swapped()) {
      u.refuse(fmt::format("{} has x before y; swap them (ncpdq -a)", u.describe()));
    }
    if (!options.x) check_is_horizontal(u, v);
    if (!model.is_plain && has_nominal_axes(u, cells.pair)) {
      remarks.about_coordinates = ", which are ONLY NOMINAL: give the true ones with --x and --y";
    }
  } else {
    const Coordinates2D points = cells.pair.points();
    set_curvilinear_axes(cells, points, v.columns(), model.axes);
    if (!options.x) check_same_region(cells.pair, points, u, dataset);
  }
  if (!options.components && !options.ssh)
    check_east_is_along_x(u, cells.pair, model.axes, dataset);
  if (!options.x) {
    check_same_axes(cells.pair, u);
    check_same_axes(cells.pair, v);
  }
  if (options.ssh && !model.axes.spherical) {
    u.refuse("--ssh needs latitudes, and the grid is a plane; give them with --x and --y");
  }
  if (!options.ssh) {
    model.components = options.components   ? *options.components
                       : cells.pair.is_1d() ? Orientation::east
                                            : orientation_by_name(us);
  }

  set_fields(dataset, us, vs, cells.pair, options, model);
  if (!model.is_plain && !options.ssh && !options.stagger && model.stagger == Stagger::none) {
    check_stagger_not_lost(u, v, cells.pair, model);
  }
  if (options.mask) {
    const FileVariable mask = required_variables(dataset, *options.mask, "--mask")[0];
    model.mask = find_mask(mask, std::ssize(model.axes.depth.values), u.rows(), v.columns(),
                           options.ssh.has_value());
    check_mask(mask, u, cells.pair, dataset, options);
    check_mask_is_constant(dataset, mask, *model.mask, us);
    check_not_an_image(mask, *model.mask);
    check_has_sea(mask, *model.mask, model.fields[0]);
    used.push_back(*model.mask);
  }
  for (const ModelField& field : model.fields) used.push_back(field.values);
  // This lists a store's chunks, and says best what is wrong with it, so it precedes what follows.
  model.rereadable = Variable::rereadable_of(used);
  // A mask removes cells. But on a C-grid, one on the coast still takes in its closed face.
  if (!model.mask || model.stagger != Stagger::none) {
    check_land_not_lost(u, cells.pair, model);
    check_land_not_lost(v, cells.pair, model);
  }
  remarks.repeated_columns = drop_repeated_columns(model);
  model.summary = summarize(model, remarks);
  return model;
}

}  // namespace
}  // namespace bw::grids

namespace bw {

Coords ModelAxes::shape() const {
  return {snapshots, std::ssize(depth.values), std::ssize(y.values), std::ssize(x.values)};
}

bool ModelAxes::periodic() const {
  if (curvilinear) return curvilinear->periodic();
  const auto count = static_cast<double>(x.values.size());
  const double step = std::abs(x.values.back() - x.values.front()) / std::max(count - 1, 1.0);
  return spherical && std::abs(step * count - 360) <= step / 10;
}

Box ModelGrid::cells_read(std::size_t field, Box box) const {
  using enum ModelAxes::Axis;
  for (const auto axis : {y_axis, x_axis}) {
    if (has_heights()) {
      --box.lower[axis];
      ++box.upper[axis];
    } else if (stagger != Stagger::none && axis == (field == 0 ? x_axis : y_axis)) {
      box.lower[axis] += first_face(stagger);
      box.upper[axis] += first_face(stagger) + 1;
    }
  }
  return box;
}

ModelGrid find_model_grid(const Dataset& dataset, const ModelOptions& options) {
  const auto [u, v] = grids::field_names(dataset, options);
  const std::string option = options.ssh ? "--ssh" : "--u and --v";
  const std::vector<grids::FileVariable> us = grids::required_variables(dataset, u, option);
  const std::vector<grids::FileVariable> vs = grids::required_variables(dataset, v, option);
  return grids::apply_rules(dataset, us, vs, options);
}

}  // namespace bw
