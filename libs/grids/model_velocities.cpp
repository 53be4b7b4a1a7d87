// The steps of docs/spec/grids.md from stored values to velocities on cells, for any box. The
// census has the same steps fused into its own kernels, and a test compares both with the
// reference.

#include <fmt/format.h>

#include <algorithm>
#include <blockwork/errors.hpp>
#include <blockwork/grids/model_grid.hpp>
#include <blockwork/grids/seam.hpp>
#include <cmath>

#include "io/maps/planes.hpp"

namespace bw {
namespace {

using enum ModelAxes::Axis;

// Of a box of the four axes, calls `visit(t, k, j)` for each row.
void for_each_row(const Box& box, const auto& visit) {
  for (std::int64_t t = box.lower[time_axis]; t < box.upper[time_axis]; ++t) {
    for (std::int64_t k = box.lower[depth_axis]; k < box.upper[depth_axis]; ++k) {
      for (std::int64_t j = box.lower[y_axis]; j < box.upper[y_axis]; ++j) visit(t, k, j);
    }
  }
}

// `convert(value)` of each value, and NaN outside the variable.
template <class T>
Array<T> read_wrapped(const ModelAxes& axes, const Variable& variable, const Box& box,
                      const auto& convert, const Variable::CellFilter& matters = {}) {
  Array<T> values(box, NAN);
  for (const StoredPart& stored : axes.stored_parts(variable, box)) {
    Array<T> part(stored.box);
    variable.read_unpacked(part.cells(), stored.box, stored.as_stored(matters));
    const std::int64_t west = stored.box.lower[x_axis];
    for_each_row(stored.box, [&](std::int64_t t, std::int64_t k, std::int64_t j) {
      std::ranges::transform(std::span(&part(t, k, j, west), stored.box.shape()[x_axis]),
                             &values(t, k, j + stored.row_shift, west + stored.column_shift),
                             convert);
    });
  }
  return values;
}

// A face that is missing becomes 0, so that NaN marks only those outside the variable.
Array<float> read_stored(const ModelGrid& model, std::size_t field, const Box& box) {
  const ModelField& stored = model.fields[field];
  const auto convert = [&](float value) {
    value *= stored.scale;
    return model.stagger != Stagger::none && !std::isfinite(value) ? 0 : value;
  };
  return read_wrapped<float>(model.axes, stored.values, box, convert, model.sea_filter(field, box));
}

// On tiles, `cells` lie in one, and the faces that it lacks come from the joined tile.
Array<float> read_field(const ModelGrid& model, std::size_t field, const Box& cells) {
  const Box box = model.cells_read(field, cells);
  const detail::TileMap* const map = model.axes.tile_map();
  if (map == nullptr) return read_stored(model, field, box);
  Array<float> values(box, NAN);
  const auto add = [&](std::size_t from, const detail::TilePatch& patch) {
    grids::copy_patch<float>(
        patch, read_stored(model, from, detail::with_plane(box, patch.cells())).values(), box,
        values.values());
  };
  const std::int64_t tile = map->tile_of(cells.lower[y_axis]);
  add(field, {detail::plane_of(box).intersect(map->bounds(tile))});
  for (const TileSide side : tile_sides) {
    if (model.stagger == Stagger::none || field_across(side) != field ||
        stores_faces(model.stagger, side))
      continue;
    if (const std::optional<detail::TilePatch> patch = map->across(detail::plane_of(cells), side))
      add(field_across(map->join_at(tile, side)->other_side), *patch);
  }
  return values;
}

std::array<Array<float>, 2> read_on_cells(const ModelGrid& model, const Box& cells) {
  Array<float> u = read_field(model, 0, cells);
  Array<float> v = read_field(model, 1, cells);
  if (model.stagger == Stagger::none) return {std::move(u), std::move(v)};
  std::array result = faces_to_cells(u, v, model.stagger, cells);
  const std::int64_t shift = first_face(model.stagger);
  for_each_row(cells, [&](std::int64_t t, std::int64_t k, std::int64_t j) {
    for (std::int64_t i = cells.lower[x_axis]; i < cells.upper[x_axis]; ++i) {
      if (std::isnan(u(t, k, j, i + shift)) || std::isnan(u(t, k, j, i + shift + 1)) ||
          std::isnan(v(t, k, j + shift, i)) || std::isnan(v(t, k, j + shift + 1, i))) {
        result[0](t, k, j, i) = NAN;
      }
    }
  });
  return result;
}

void apply_mask(const ModelAxes& axes, const Variable& mask, Array<float>& u) {
  const Box& cells = u.box();
  const bool has_levels = mask.shape()[depth_axis] > 1;
  Box box = cells;
  for (const auto axis : {time_axis, depth_axis}) {
    if (axis == depth_axis && has_levels) continue;
    box.lower[axis] = 0;
    box.upper[axis] = 1;
  }
  const auto sea = read_wrapped<double>(
      axes, mask, box, [](double value) { return value; }, ModelGrid::is_sea_in_mask);
  for_each_row(cells, [&](std::int64_t t, std::int64_t k, std::int64_t j) {
    for (std::int64_t i = cells.lower[x_axis]; i < cells.upper[x_axis]; ++i) {
      if (!(sea(0, has_levels ? k : 0, j, i) >= 0.01)) u(t, k, j, i) = NAN;
    }
  });
}

// Where the position is missing, or past 89 degrees. Turning finds those cells by itself.
void mark_unusable(const CurvilinearGrid& grid, Array<float>& u) {
  const Box& cells = u.box();
  const std::int64_t south = std::max<std::int64_t>(cells.lower[y_axis], 0);
  const std::int64_t north = std::min(cells.upper[y_axis], grid.rows());
  if (south >= north) return;
  const auto mark = [&](std::int64_t column, std::int64_t inside, std::int64_t count) {
    const auto metrics = grid.metrics({{south, inside}, {north, inside + count}});
    for_each_row(cells, [&](std::int64_t t, std::int64_t k, std::int64_t j) {
      for (std::int64_t i = 0; j >= south && j < north && i < count; ++i) {
        if (*metrics.at(j - south, i).usable == 0) u(t, k, j, column + i) = NAN;
      }
    });
  };
  for_each_stretch(cells.lower[x_axis], cells.upper[x_axis], grid.columns(), grid.periodic(), mark);
}

void negate_if_falling(const Coordinate1D& axis, Array<float>& component) {
  if (axis.values.back() >= axis.values.front()) return;
  for (float& value : component.values()) value = -value;
}

// A fill value is above this even after it has been converted, averaged and turned.
void check_no_fill(const ModelField& field, const Array<float>& component) {
  constexpr float least_fill = 1e27F;
  const auto is_fill = [](float value) { return std::abs(value) >= least_fill; };
  if (!field.may_have_lost_land || std::ranges::none_of(component.values(), is_fill)) return;
  throw BadInput(
      fmt::format("'{}' holds a fill value, which xarray has not masked; give the model's own "
                  "files, or mask the land with .where()",
                  field.name));
}

// A point that repeats a cell across the north fold has that cell's east and north.
void take_twins(const ModelGrid& model, Array<float>& u, Array<float>& v) {
  const std::optional<Fold> fold = model.axes.fold();
  if (!fold) return;
  const Box all = u.box();
  const auto with_plane = [&](const Box& plane) {
    return Box{{all.lower[time_axis], all.lower[depth_axis], plane.lower[0], plane.lower[1]},
               {all.upper[time_axis], all.upper[depth_axis], plane.upper[0], plane.upper[1]}};
  };
  for (const Fold::Part& part : fold->repeats_in(
           {{all.lower[y_axis], all.lower[x_axis]}, {all.upper[y_axis], all.upper[x_axis]}})) {
    const std::array twins = model.velocities(with_plane(part.cells));
    for_each_row(with_plane(part.points), [&](std::int64_t t, std::int64_t k, std::int64_t j) {
      const std::int64_t row = part.cells.upper[0] - 1 - (j - part.points.lower[0]);
      std::int64_t column = part.cells.upper[1] - 1;
      for (std::int64_t i = part.points.lower[1]; i < part.points.upper[1]; ++i, --column) {
        u(t, k, j, i) = twins[0](t, k, row, column);
        v(t, k, j, i) = twins[1](t, k, row, column);
      }
    });
  }
}

// East and north cross a join as they are.
std::array<Array<float>, 2> from_several_tiles(const ModelGrid& model, const detail::TileMap& map,
                                               const Box& cells) {
  std::array both{Array<float>(cells, NAN), Array<float>(cells, NAN)};
  for (const detail::TilePatch& patch : map.patches_in(detail::plane_of(cells))) {
    const std::array own = model.velocities(detail::with_plane(cells, patch.cells()));
    for (const int c : {0, 1})
      grids::copy_patch<float>(patch, own[c].values(), cells, both[c].values());
  }
  return both;
}

// NaN on land by the mask or for want of a position.
Array<float> sea_in(const ModelGrid& model, const Box& cells) {
  Array<float> sea(cells, 0.0F);
  if (model.mask) apply_mask(model.axes, *model.mask, sea);
  if (model.axes.curvilinear) mark_unusable(*model.axes.curvilinear, sea);
  return sea;
}

// Whether the neighbor of a cell is sea, if that lies beyond the cell's tile.
std::optional<bool> is_sea_beyond_tile(const ModelGrid& model, const Coords& cell,
                                       const Coords& beyond) {
  const detail::TileMap* const map = model.axes.tile_map();
  if (map == nullptr ||
      map->bounds(map->tile_of(cell[y_axis])).contains({beyond[y_axis], beyond[x_axis]}))
    return std::nullopt;
  using enum TileSide;
  const TileSide side = beyond[x_axis] != cell[x_axis]
                            ? (beyond[x_axis] < cell[x_axis] ? west : east)
                            : (beyond[y_axis] < cell[y_axis] ? south : north);
  const auto next = map->neighbor({cell[y_axis], cell[x_axis]}, side);
  if (!next) return false;
  const auto [j, i] = *next;
  return !std::isnan(
      sea_in(model, {{cell[0], cell[1], j, i}, {cell[0] + 1, cell[1] + 1, j + 1, i + 1}})
          .values()[0]);
}

}  // namespace

Variable::CellFilter ModelGrid::sea_filter(std::size_t field, const Box& box) const {
  // A face lies between the cell that has its indices and the one `across` from that.
  const auto axis = field == 0 ? x_axis : y_axis;
  const int across = stagger == Stagger::none ? 0 : stagger == Stagger::after ? 1 : -1;
  return [=, this, sea = std::optional<Array<float>>()](const Coords& cell, double value) mutable {
    if (zero_is_land && has_heights() && value == 0) return false;
    if (!sea) {
      Box cells = box;
      (across < 0 ? cells.lower : cells.upper)[axis] += across;
      sea = sea_in(*this, cells);
    }
    const auto is_sea = [&known = *sea](const Coords& at) {
      return !std::isnan(known(at[0], at[1], at[2], at[3]));
    };
    Coords beyond = cell;
    beyond[axis] += across;
    return is_sea(cell) || is_sea_beyond_tile(*this, cell, beyond).value_or(is_sea(beyond));
  };
}

std::array<Array<float>, 2> ModelGrid::velocities(const Box& cells) const {
  if (has_heights()) throw std::invalid_argument("velocities are made from u and v, not a height");
  if (cells.lower.size() != 4) throw std::invalid_argument("a box of a model has four axes");
  if (const detail::TileMap* map = axes.tile_map();
      map != nullptr && map->split(cells) != std::vector{cells})
    return from_several_tiles(*this, *map, cells);
  auto [u, v] = read_on_cells(*this, cells);
  for (std::size_t at = 0; zero_is_land && at < u.values().size(); ++at) {
    if (u.values()[at] == 0 && v.values()[at] == 0) u.values()[at] = NAN;
  }
  if (mask) apply_mask(axes, *mask, u);
  if (axes.curvilinear) {
    is_along_grid() ? axes.curvilinear->turn(u, v) : mark_unusable(*axes.curvilinear, u);
  } else if (is_along_grid()) {
    negate_if_falling(axes.x, u);
    negate_if_falling(axes.y, v);
  }
  const std::span<float> east = u.values();
  const std::span<float> north = v.values();
  for (std::size_t at = 0; at < east.size(); ++at) {
    if (!std::isfinite(east[at]) || !std::isfinite(north[at])) east[at] = north[at] = NAN;
  }
  check_no_fill(fields[0], u);
  check_no_fill(fields[1], v);
  take_twins(*this, u, v);
  return {std::move(u), std::move(v)};
}

}  // namespace bw
