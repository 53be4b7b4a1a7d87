#include "census/input/bounds.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <blockwork/errors.hpp>

#include "census/input/tile_edges.hpp"

namespace census {
namespace {

constexpr double sea_bound = 500;           // metres, or metres per second
constexpr float default_fill = 0x1.ep122F;  // NetCDF's
// From here on W overflows on any grid. Such cells would become undefined, and drop out of sigma.
constexpr float least_fill = 1e30F;

// The values of both fields at one point, in their own units. With heights, the second is 0.
using Point = Components<float>;

double magnitude_of(const ModelGrid& model, const Point& point) {
  const double first = point[0] * model.fields.front().scale;
  const double second = point[1] * model.fields.back().scale;
  return std::sqrt(first * first + second * second);
}

// This reads the whole level, so ask only before refusing it.
bool was_never_written(const StoredLevel& stored) {
  const auto is_written = [](float one) { return std::isfinite(one) && one != default_fill; };
  for (std::size_t field = 0; field < stored.model.fields.size(); ++field) {
    const bw::Coords cells = stored.model.axes.shape();
    const auto has_values = [&](const Rect& band) {
      return std::ranges::any_of(stored.values(field, band).values(), is_written);
    };
    if (StoredLevel::any_band(Rect{0, 0, cells[y_axis], cells[x_axis]}.widened(1), has_values))
      return false;
  }
  return true;
}

std::string name_of_cell(const Axes& axes, std::int64_t row, std::int64_t column) {
  std::array place{axes.x.values[column], axes.y.values[row]};
  std::int64_t first_column = axes.x.cut_off;
  if (const auto& grid = axes.curvilinear) {
    const auto [x, y] = grid->coordinates(Rect{row, column, 1, 1}.box());
    place = {x(row, column), y(row, column)};
    if (axes.x.places.empty()) first_column += grid->first_column();
  }
  if (const bw::detail::TileMap* map = axes.tile_map()) {
    return fmt::format("row {} and column {} of tile {} (x = {:.6g}, y = {:.6g})",
                       row % map->rows(), column, map->tile_of(row), place[0], place[1]);
  }
  return fmt::format("row {} and column {} (x = {:.6g}, y = {:.6g})",
                     axes.y.cut_off + axes.y.place_of(row), first_column + axes.x.place_of(column),
                     place[0], place[1]);
}

std::string reason_and_remedy(const ModelGrid& model, const Point& point, std::size_t field) {
  const ModelField& own = model.fields[field];
  // This also leaves out land at which only the two components together pass the bound.
  const double kept = (model.has_heights() ? sea_bound : 100) / std::abs(own.scale);
  const std::string masking = fmt::format(
      "mask the land with .where(abs({0}) <= {1:.5g}) in xarray{2}", own.name, kept,
      model.has_heights() ? ""
                          : fmt::format(", and likewise in '{}'", model.fields[1 - field].name));
  if (std::abs(point[field]) >= least_fill) {
    return fmt::format(
        "That is a fill value which nothing marks as missing, as NetCDF's default "
        "is once xarray has written it; give the model's own files, or {}",
        masking);
  }
  return fmt::format(
      "That makes {} of {:.6g} {}, and no sea has over {}; if it is land that missed its mark, {}. "
      "If the units are wrong, give --units, and if it is water, --land-is-marked",
      model.has_heights() ? "a height" : "a speed", magnitude_of(model, point),
      model.has_heights() ? "m" : "m/s", sea_bound, masking);
}

[[noreturn]] void refuse(const StoredLevel& stored, std::int64_t row, std::int64_t column,
                         const Point& point) {
  const ModelGrid& model = stored.model;
  const std::size_t field =
      magnitude_of(model, {0, point[1]}) > magnitude_of(model, {point[0], 0}) ? 1 : 0;
  throw bw::BadInput(fmt::format(
      "{}: '{}' holds {:.6g} in {}, {} {}. {}",
      model.fields[field].values.path_at({stored.snapshot, 0, 0, 0}), model.fields[field].name,
      point[field], name_of_level(model.axes, stored.snapshot, stored.level),
      model.stagger == bw::Stagger::none ? "at" : "on the faces of the cell at",
      name_of_cell(model.axes, row, column), reason_and_remedy(model, point, field)));
}

// The values that some cells are made from.
class Band {
 public:
  Band(const StoredLevel& stored, const Rect& cells, bool needs_sigma)
      : model_(stored.model), admits_overflow_(model_.land_is_marked && !needs_sigma) {
    for (std::size_t field = 0; field < model_.fields.size(); ++field)
      values_[field] =
          stored.values(field, Rect::of(model_.cells_read(field, stored.box_of(cells))));
    if (model_.axes.tile_map() != nullptr && model_.stagger != bw::Stagger::none)
      take_faces_beyond_tile(stored, cells);
  }

  // A point of the cell that passes the bound, unless a missing value makes the cell land.
  std::optional<Point> excess_at(std::int64_t j, std::int64_t i) const {
    const auto passes = [this](const Point& point) {
      if (!std::isfinite(point[0]) || !std::isfinite(point[1])) return false;
      return admits_overflow_ ? std::ranges::count(point, default_fill) > 0
                              : !is_within_bound(model_, point);
    };
    const auto& [u, v] = values_;
    if (model_.stagger == bw::Stagger::none) {
      const Point point{u(j, i), model_.has_heights() ? 0 : v(j, i)};
      return passes(point) ? std::optional(point) : std::nullopt;
    }
    const auto flow = [](float face) { return std::isfinite(face) ? face : 0; };
    const std::int64_t first = bw::first_face(model_.stagger);
    const float west = flow(u(j, i + first));
    const float east = flow(u(j, i + first + 1));
    const float south = flow(v(j + first, i));
    const float north = flow(v(j + first + 1, i));
    for (const Point& point : {Point{west, 0}, Point{east, 0}, Point{0, south}, Point{0, north},
                               Point{(west + east) / 2, (south + north) / 2}}) {
      if (passes(point)) return point;
    }
    return std::nullopt;
  }

 private:
  void take_faces_beyond_tile(const StoredLevel& stored, const Rect& cells) {
    for (const bw::TileSide side : bw::tile_sides) {
      if (bw::stores_faces(model_.stagger, side)) continue;
      const Rect line = Rect::of_plane(bw::detail::TileMap::beyond(cells.box(), side));
      for (std::int64_t at = 0;
           const float face : values_beyond(model_, stored.box_of(cells), side)) {
        values_[bw::field_across(side)](line.first_row + at / line.columns,
                                        line.first_column + at % line.columns) = face;
        ++at;
      }
    }
  }

  const ModelGrid& model_;
  bool admits_overflow_;
  Components<bw::Array<float>> values_;
};

}  // namespace

bool is_within_bound(const ModelGrid& model, const Components<float>& greatest) {
  return std::abs(greatest[0]) < least_fill && std::abs(greatest[1]) < least_fill &&
         (model.land_is_marked || magnitude_of(model, greatest) <= sea_bound);
}

bool check_bound(const StoredLevel& stored, const Rect& cells, bool needs_sigma) {
  const std::optional<bw::CurvilinearGrid>& grid = stored.model.axes.curvilinear;
  const auto is_unwritten = [&](const Rect& rect) {
    const Band band(stored, rect, needs_sigma);
    const bw::Array<double> mask = stored.mask(rect);
    const auto metrics = grid ? std::optional(grid->metrics(rect.box())) : std::nullopt;
    for (std::int64_t j = rect.first_row; j < rect.first_row + rect.rows; ++j) {
      for (std::int64_t i = rect.first_column; i < rect.first_column + rect.columns; ++i) {
        if (!(mask(j, i) >= 0.01)) continue;
        const std::optional<Point> point = band.excess_at(j, i);
        if (!point ||
            (metrics && *metrics->at(j - rect.first_row, i - rect.first_column).usable == 0))
          continue;
        if (was_never_written(stored)) return true;
        refuse(stored, j, i, *point);
      }
    }
    return false;
  };
  return !StoredLevel::any_band(cells, is_unwritten);
}

std::string name_of_level(const Axes& axes, std::int64_t snapshot, std::int64_t level) {
  return fmt::format("level {} of snapshot {}{}", axes.depth.cut_off + level,
                     axes.time.cut_off + snapshot,
                     axes.dates.empty() ? "" : fmt::format(" ({})", axes.dates[snapshot]));
}

}  // namespace census
