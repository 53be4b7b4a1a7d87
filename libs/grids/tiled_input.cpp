#include "grids/tiled_input.hpp"

#include <fmt/format.h>

#include <blockwork/detail/long_record.hpp>

#include "grids/directions.hpp"
#include "grids/field_names.hpp"
#include "grids/file_maps.hpp"
#include "grids/stagger.hpp"
#include "io/formats/mitgcm.hpp"
#include "io/tiles/healpix.hpp"
#include "io/tiles/mitgcm_tiles.hpp"
#include "io/tiles/tile_axis.hpp"

namespace bw::grids {
namespace {

TiledInput input_of(io::TiledFiles tiled) {
  return {Dataset::of(std::move(tiled.files)), tiled.tiles};
}

io::RawRoles raw_roles(const Dataset& dataset, const ModelOptions& options) {
  Names names = field_names(dataset, options);
  if (!options.u && !options.v && names == Names{"u", "v"} && dataset.files_with("u").empty())
    names = {"U", "V"};  // which a refusal then asks for
  io::RawRoles roles{names[0],
                     names[1],
                     options.x.value_or("XC"),
                     options.y.value_or("YC"),
                     options.measure,
                     options.ignore_dates};
  if (options.mask) roles.others.push_back(*options.mask);
  return roles;
}

void check_shapes(const FileVariable& u, const FileVariable& v) {
  const bool is_crossed = u.dimension(-2) == v.dimension(-1) || u.dimension(-1) == v.dimension(-2);
  if (u.rows() == v.rows() && u.columns() == v.columns() && !is_crossed) return;
  u.refuse(fmt::format(
      "'{}' and '{}' differ in their tiles, or in the length or the order of their last two axes; "
      "on tiles, give both one face for each cell, in the order (tile, j, i)",
      u.name(), v.name()));
}

Stagger choose_stagger(const TiledInput& input, const FileVariable& u, const FileVariable& v,
                       const ModelOptions& options) {
  if (options.ssh) return Stagger::none;
  if (options.stagger) return *options.stagger;
  if (input.healpix_side || direction_of(*u.info) == Direction::east) return Stagger::none;
  if (u.dimension(-2) != v.dimension(-2) || u.dimension(-1) != v.dimension(-1))
    return Stagger::before;
  u.refuse(fmt::format(
      "cannot tell where '{}' and '{}' lie on their tiles, since they have the same axes and are "
      "not eastward and northward by their standard names; give --stagger none, before or after",
      u.name(), v.name()));
}

CoordinatePair find_coordinates(const TiledInput& input, const Fields& fields, Stagger stagger,
                                const ModelOptions& options) {
  const Dataset& dataset = input.dataset;
  const FileVariable& u = fields.us[0];
  if (input.healpix_side) {
    if (options.x) u.refuse("the cells of HEALPix have their own positions; leave out --x and --y");
    return {variables_named(dataset, io::healpix_maps[0])[0],
            variables_named(dataset, io::healpix_maps[1])[0]};
  }
  std::optional<CoordinatePair> cells = named_cells(dataset, options);
  if (!cells && stagger == Stagger::none) {
    cells = own_coordinates(u, dataset);
    if (cells && !cells->is_1d())
      check_one_longitude(u, cells->x, dataset, options.ssh.has_value());
  }
  if (!cells) {
    u.refuse(
        fmt::format("found no coordinates for the cells of '{}' on its tiles; add the grid file "
                    "that has XC and YC, or give --x and --y",
                    u.name()));
  }
  for (const FileVariable& map : {cells->x, cells->y}) {
    if (map.rank() >= 2 && map.rows() == u.rows() && map.columns() == u.columns() &&
        map.long_leading_axes() == 0 && map.dimension(-1) != u.dimension(-2)) {
      continue;
    }
    map.refuse(
        fmt::format("'{}' is not on the {} tiles of {} by {} cells that '{}' has, in the order "
                    "(tile, j, i); give the grid file of this run, or others with --x and --y",
                    map.name(), input.tiles, u.rows() / input.tiles, u.columns(), u.name()));
  }
  return *cells;
}

void check_faces_are_stored(const FileVariable& u, Stagger stagger, const Tiles& tiles) {
  for (const TileJoin& join : tiles.joins) {
    if (stagger == Stagger::none || stores_faces(stagger, join.side) ||
        stores_faces(stagger, join.other_side)) {
      continue;
    }
    u.refuse(
        fmt::format("with --stagger {}, neither tile {} nor tile {} stores the faces between them, "
                    "as when one of them has been turned; give the tiles as the model wrote them",
                    name_of(stagger), join.tile, join.other_tile));
  }
}

}  // namespace

std::optional<TiledInput> find_tiled_input(const Dataset& dataset, const ModelOptions& options) {
  const std::vector<DataFile>& files = dataset.files();
  if (std::ranges::any_of(files,
                          [](const DataFile& file) { return io::raw_name_of(file).has_value(); }))
    return input_of(io::stack_mitgcm(dataset, raw_roles(dataset, options)));
  const std::vector<FileVariable> us = variables_named(dataset, field_names(dataset, options)[0]);
  if (us.empty()) return std::nullopt;
  const FileVariable& u = us[0];
  const std::optional<int> axis = io::tile_axis_of(*u.info, u.file->variables());
  const std::optional<std::int64_t> side =
      axis ? std::nullopt : io::healpix_side(files, *u.file, *u.info);
  if (!axis && !side) return std::nullopt;
  if (std::ranges::any_of(files, detail::is_presumed))
    throw BadInput(
        "the files of a grid of tiles must all be inspected; open them as a bw::Dataset");
  u.check_lengths();
  TiledInput input = input_of(axis ? io::stack_tile_axes(files, u.info->shape[*axis])
                                   : io::stack_healpix(files, *side));
  input.healpix_side = side;
  return input;
}

CoordinatePair set_tiled_plane(const TiledInput& input, const Fields& fields,
                               const ModelOptions& options, ModelGrid& model) {
  const FileVariable& u = fields.us[0];
  check_shapes(u, fields.vs[0]);
  model.stagger = choose_stagger(input, u, fields.vs[0], options);
  CoordinatePair cells = find_coordinates(input, fields, model.stagger, options);
  model.coordinate_names = {cells.x.name(), cells.y.name()};
  Coordinates2D points = cells.points();
  points.tile_rows = points.rows / input.tiles;
  if (const std::optional<std::int64_t> side = input.healpix_side) {
    points.exact_positions = std::bind_front(io::healpix_positions, *side);
    model.axes.is_healpix = true;
  }
  set_curvilinear_axes(cells, Stagger::none, points, points.columns, model.axes);
  if (options.ssh) return cells;
  if (!options.x) check_same_region(cells, points, u, input.dataset);
  model.components = options.components   ? *options.components
                     : input.healpix_side ? Orientation::east
                                          : find_orientation_on_tiles(fields, points);
  if (model.components != Orientation::grid &&
      (model.components != Orientation::east || model.stagger != Stagger::none)) {
    u.refuse(
        fmt::format("on tiles, velocities cannot have --components {} with --stagger {}; give "
                    "--components grid if they point along the tiles' axes, or --stagger none "
                    "--components east if they are eastward and northward at the cells",
                    name_of(model.components), name_of(model.stagger)));
  }
  check_faces_are_stored(u, model.stagger, model.axes.tiles().value());
  return cells;
}

void check_faces_can_cross(const FileVariable& u, const ModelGrid& model) {
  if (model.stagger == Stagger::none || model.fields[0].scale == model.fields[1].scale) return;
  u.refuse(
      fmt::format("'{}' and '{}' are in different units, but on tiles each gives faces to the "
                  "other; convert one of them",
                  model.fields[0].name, model.fields[1].name));
}

}  // namespace bw::grids
