#include "grids/stagger.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <blockwork/errors.hpp>
#include <cmath>

namespace bw::grids {
namespace {

constexpr std::int64_t max_sampled_points = 1 << 17;
constexpr double max_stagger = 0.6;  // in cells, between faces and centres of the same index

// How far `to` lies beyond `from`, in steps from `from` to `next`.
double steps_between(const Position& from, const Position& to, const Position& next) {
  double along = 0;
  double step = 0;
  for (int k = 0; k < 3; ++k) {
    along += (to[k] - from[k]) * (next[k] - from[k]);
    step += (next[k] - from[k]) * (next[k] - from[k]);
  }
  return along / step;
}

double median_of(std::vector<double> shifts) {
  std::ranges::sort(shifts);
  return (shifts[shifts.size() / 2] + shifts[(shifts.size() - 1) / 2]) / 2;
}

Stagger from_median(double median) {
  return median < -0.25 ? Stagger::after : median > 0.25 ? Stagger::before : Stagger::none;
}

// Of the shifts that `add_shifts` finds in some rows. A sample counts only if `is_like` holds
// between its median and half of its points. One without a position gives no shift.
std::optional<double> median_shift(const Coordinates2D& points, auto add_shifts, auto is_like) {
  std::vector<double> shifts;
  std::int64_t sampled = 0;
  const std::vector<Box> sample = sample_rows(points);
  for (const Box& rows : sample) {
    add_shifts(rows, shifts);
    sampled += (rows.upper[0] - rows.lower[0] - 1) * (points.columns - 1);
  }
  const auto median = [&] {
    return shifts.empty() ? std::nullopt : std::optional(median_of(shifts));
  };
  const std::optional<double> of_sample = median();
  const auto agrees = [&](double shift) { return is_like(shift, *of_sample); };
  if (sample.size() == 1 || 2 * std::ranges::count_if(shifts, agrees) > sampled) return of_sample;
  shifts.clear();
  for (const Box& rows : all_rows(points)) add_shifts(rows, shifts);
  return median();
}

// The median distance between two grids' points of the same index. It counts in a cell's longer
// diagonal, so that staggering gives about a half at most, however thin or skewed the cells are.
double cells_apart(const Coordinates2D& points, const Coordinates2D& others) {
  const auto distance = [](const Position& a, const Position& b) {
    return std::hypot(a[0] - b[0], a[1] - b[1], a[2] - b[2]);
  };
  const std::int64_t columns = std::min(points.columns, others.columns);
  const auto add_shifts = [&](Box rows, std::vector<double>& shifts) {
    rows.upper = {std::min(rows.upper[0], others.rows), columns};
    if (rows.cells() <= 0) return;
    const std::vector<Position> p = points.positions(rows);
    const std::vector<Position> q = others.positions(rows);
    for (std::int64_t at = 0; at + columns + 1 < std::ssize(p); ++at) {
      const double diagonal =
          std::max(distance(p[at], p[at + columns + 1]), distance(p[at + 1], p[at + columns]));
      const double shift = distance(p[at], q[at]) / diagonal;
      if ((at + 1) % columns != 0 && std::isfinite(shift)) shifts.push_back(shift);
    }
  };
  const auto is_like = [](double a, double b) { return (a > 1) == (b > 1); };
  return median_shift(points, add_shifts, is_like).value_or(0);
}

void refuse_if_apart(double cells, const CoordinatePair& at_u, const CoordinatePair& at_v) {
  if (cells <= 1) return;
  at_v.x.refuse(
      fmt::format("the points of v lie {:.1f} cells from those of u in {}, as if they were cut "
                  "from different regions; cut both to the same cells, or give --stagger",
                  cells, at_u.x.file->path()));
}

// 0 if the two cannot be compared. The cells' coordinates may well be others than these.
double cells_apart(const CoordinatePair& at_u, const CoordinatePair& at_v) try {
  const bool are_alike =
      at_u.is_1d() == at_v.is_1d() && at_u.x.metres().has_value() == at_v.x.metres().has_value();
  return are_alike ? cells_apart(at_u.points(), at_v.points()) : 0;
} catch (const BadInput&) {
  return 0;
}

// Rule 2: where v's points lie among u's along a row, and u's among v's along a column.
std::optional<Stagger> from_positions(const CoordinatePair& at_u, const CoordinatePair& at_v) {
  Coordinates2D u_points = at_u.points();
  Coordinates2D v_points = at_v.points();
  u_points.rows = v_points.rows = std::min(u_points.rows, v_points.rows);
  u_points.columns = v_points.columns = std::min(u_points.columns, v_points.columns);
  const std::int64_t columns = u_points.columns;
  const auto median_along = [&](bool is_row) {
    const auto add_shifts = [&](const Box& rows, std::vector<double>& shifts) {
      const std::vector<Position> u = u_points.positions(rows);
      const std::vector<Position> v = v_points.positions(rows);
      for (std::int64_t at = 0; at + columns < std::ssize(u); ++at) {
        if ((at + 1) % columns == 0) continue;
        const double along_row = steps_between(u[at], v[at], u[at + 1]);
        const double along_column = steps_between(v[at], u[at], v[at + columns]);
        if (std::isfinite(along_row) && std::isfinite(along_column))
          shifts.push_back(is_row ? along_row : along_column);
      }
    };
    const auto is_like = [](double a, double b) { return from_median(a) == from_median(b); };
    return median_shift(u_points, add_shifts, is_like);
  };
  const std::optional<double> along_rows = median_along(/*is_row=*/true);
  const std::optional<double> along_columns = median_along(/*is_row=*/false);
  if (!along_rows || !along_columns) return std::nullopt;
  const Stagger of_x = from_median(*along_rows);
  const Stagger of_y = from_median(*along_columns);
  refuse_if_apart(cells_apart(u_points, v_points), at_u, at_v);
  if (of_x != of_y) {
    at_u.x.refuse(fmt::format(
        "the stagger is '{}' along x but '{}' along y, as if an axis was reversed; restore the "
        "model's own order (ncpdq -a), or give --stagger",
        name_of(of_x), name_of(of_y)));
  }
  return of_x;
}

// Whether over a hundredth of the points lie over a quarter of a cell from where the axes put them.
// A tripolar grid is bent only in the north.
bool lies_off_axes(const Coordinates2D& maps, const Coordinates2D& axes) {
  const auto distance = [](const Position& a, const Position& b) {
    return std::hypot(a[0] - b[0], a[1] - b[1], a[2] - b[2]);
  };
  std::int64_t measured = 0;
  std::int64_t off = 0;
  for (const Box& rows : sample_rows(axes)) {
    const std::vector<Position> p = axes.positions(rows);
    const std::vector<Position> q = maps.positions(rows);
    for (std::int64_t at = 0; at + axes.columns + 1 < std::ssize(p); ++at) {
      const double shift = distance(p[at], q[at]) / distance(p[at], p[at + axes.columns + 1]);
      if ((at + 1) % axes.columns == 0 || !std::isfinite(shift)) continue;
      ++measured;
      off += shift > 0.25 ? 1 : 0;
    }
  }
  return 100 * off > measured;
}

}  // namespace

std::optional<CoordinatePair> comparable_coordinates(const CoordinatePair& cells,
                                                     const FileVariable& variable,
                                                     const Dataset& dataset) {
  std::optional<CoordinatePair> own =
      cells.is_1d() ? own_axes(variable) : own_coordinates(variable, dataset);
  const bool is_alike = own && own->is_1d() == cells.is_1d() &&
                        own->x.metres().has_value() == cells.x.metres().has_value();
  return is_alike ? own : std::nullopt;
}

bool are_centres_of(const CoordinatePair& cells, Stagger stagger, const CoordinatePair& others) {
  const Coordinates2D points = cells.points();
  const Coordinates2D other_points = others.points();
  const std::int64_t columns = std::min(points.columns, other_points.columns);
  const auto stagger_along = [&](std::int64_t stride) {
    const auto add_shifts = [&](Box rows, std::vector<double>& shifts) {
      rows.upper = {std::min(rows.upper[0], other_points.rows), columns};
      if (rows.cells() <= 0) return;
      const std::vector<Position> p = points.positions(rows);
      const std::vector<Position> q = other_points.positions(rows);
      for (std::int64_t at = 0; at + columns < std::ssize(p); ++at) {
        const double shift = steps_between(p[at], q[at], p[at + stride]);
        if ((at + 1) % columns != 0 && std::isfinite(shift)) shifts.push_back(shift);
      }
    };
    const auto is_like = [](double a, double b) { return from_median(a) == from_median(b); };
    return from_median(median_shift(points, add_shifts, is_like).value_or(0));
  };
  return stagger_along(1) == stagger && stagger_along(columns) == Stagger::none;
}

std::optional<KnownGrid> find_known_grid(const Dataset& dataset) {
  struct Names {
    const char* x;
    const char* y;
    Stagger stagger;
  };
  for (const Names& names : {Names{"lon_rho", "lat_rho", Stagger::after},  // ROMS and CROCO
                             {"x_rho", "y_rho", Stagger::after},
                             {"glamt", "gphit", Stagger::after},    // NEMO
                             {"geolon", "geolat", Stagger::after},  // MOM6
                             {"XC", "YC", Stagger::before}}) {      // MITgcm
    const std::vector<FileVariable> x = variables_named(dataset, names.x);
    const std::vector<FileVariable> y = variables_named(dataset, names.y);
    if (!x.empty() && !y.empty()) return KnownGrid{{x[0], y[0]}, names.stagger};
  }
  return std::nullopt;
}

std::optional<Stagger> stagger_by_shapes(const FileVariable& u, const FileVariable& v) {
  const std::int64_t more_faces = u.columns() - v.columns() + v.rows() - u.rows();
  if (more_faces == 0) return std::nullopt;
  return more_faces > 0 ? Stagger::before : Stagger::after;
}

Stagger find_stagger(const FileVariable& u, const FileVariable& v, const Dataset& dataset) {
  std::optional<CoordinatePair> at_u = own_coordinates(u, dataset);
  std::optional<CoordinatePair> at_v = own_coordinates(v, dataset);
  // Velocities on different axes that name one map have named that of their cells.
  if (at_u && at_v && !at_u->is_1d() && at_u->x.file == at_v->x.file &&
      at_u->x.name() == at_v->x.name() &&
      (u.dimension(-1) != v.dimension(-1) || u.dimension(-2) != v.dimension(-2))) {
    at_u = own_axes(u);
    at_v = own_axes(v);
  }
  const std::optional<Stagger> by_shapes = stagger_by_shapes(u, v);
  if (by_shapes && u.columns() != v.columns() && u.rows() != v.rows()) {
    if (at_u && at_v) refuse_if_apart(cells_apart(*at_u, *at_v), *at_u, *at_v);
    return *by_shapes;
  }
  const std::optional<Stagger> found = at_u && at_v ? from_positions(*at_u, *at_v) : std::nullopt;
  // A channel has a face more only between its walls. But so has a field that was cut carelessly.
  if (by_shapes && found != by_shapes) {
    u.refuse(fmt::format(
        "the shapes of {} and {} fit no stagger; cut both to the same cells, or if they are a "
        "C-grid that is periodic along one axis, give --stagger {}",
        u.describe(), v.describe(), name_of(*by_shapes)));
  }
  if (found) return *found;
  if (u.file == v.file && u.info->dimensions == v.info->dimensions) return Stagger::none;
  if (const std::optional<KnownGrid> known = find_known_grid(dataset)) return known->stagger;
  u.refuse(fmt::format(
      "cannot tell where {} and {} lie, as on a staggered grid without coordinates; add the "
      "model's grid file, or give --stagger none, after or before",
      u.describe(), v.describe()));
}

void check_same_region(const CoordinatePair& cells, const Coordinates2D& points,
                       const FileVariable& u, const Dataset& dataset) {
  const std::optional<CoordinatePair> own = own_coordinates(u, dataset);
  if (!own || own->is_1d() || own->x.file == cells.x.file || points.metres) return;
  if (cells_apart(points, own->points()) <= 1) return;
  cells.x.refuse(fmt::format(
      "'{0}' and '{1}' are of another region than the coordinates of '{2}' in {3}; give the grid "
      "file of this run, or if they are the right ones, give --x {0} --y {1}",
      cells.x.name(), cells.y.name(), u.name(), u.file->path()));
}

void check_same_axes(const CoordinatePair& cells, const FileVariable& field) {
  const std::optional<CoordinatePair> own = own_axes(field);
  if (!own || field.file == cells.x.file) return;
  for (const FileVariable& ours : {own->x, own->y}) {
    const FileVariable theirs{cells.x.file, cells.x.file->find(ours.name())};
    if (theirs.info == nullptr || theirs.info->shape != ours.info->shape || ours.columns() < 2 ||
        theirs.metres() != ours.metres() || theirs.in_degrees() != ours.in_degrees()) {
      continue;
    }
    const Array<double> p = ours.values().sample<double>(ours.values().box());
    const Array<double> q = theirs.values().sample<double>(theirs.values().box());
    std::vector<double> shifts;  // in steps
    for (std::size_t i = 1; i < p.values().size(); ++i) {
      const double apart = p.values()[i] - q.values()[i];
      const double shift = (ours.in_degrees() ? std::remainder(apart, 360) : apart) /
                           (p.values()[i] - p.values()[i - 1]);
      if (std::isfinite(shift)) shifts.push_back(std::abs(shift));
    }
    if (shifts.empty() || median_of(std::move(shifts)) <= max_stagger) continue;
    cells.x.refuse(fmt::format(
        "its axis '{2}' is of another region than that of '{3}' in {4}; give the grid file of this "
        "run, or if it is the right one, give --x {0} --y {1}",
        cells.x.name(), cells.y.name(), ours.name(), field.name(), field.file->path()));
  }
}

void check_same_directions(const FileVariable& field, const FileVariable& other) {
  const auto first_step = [](const FileVariable& variable, int axis) {
    const std::optional<FileVariable> along = variable.coordinate(axis);
    if (!along || !is_number(along->info->type) || along->columns() < 2) return 0.0;
    const Array<double> two = along->values().sample<double>({{0}, {2}});
    const double step = two.values()[1] - two.values()[0];
    return along->in_degrees() ? std::remainder(step, 360) : step;
  };
  for (const int axis : {-2, -1}) {
    if (field.file == other.file || field.dimension(axis) != other.dimension(axis) ||
        !(first_step(field, axis) * first_step(other, axis) < 0)) {
      continue;
    }
    other.refuse(
        fmt::format("the axis '{0}' of '{1}' runs the other way than that of '{2}' in {3}; reverse "
                    "it (ncpdq -a -{0})",
                    other.dimension(axis), other.name(), field.name(), field.file->path()));
  }
}

void check_mask_region(const CoordinatePair& cells, const FileVariable& mask,
                       const Dataset& dataset) {
  const std::optional<CoordinatePair> own = comparable_coordinates(cells, mask, dataset);
  if (!own || (own->x.file == cells.x.file && !cells.is_1d()) ||
      cells_apart(cells.points(), own->points()) <= max_stagger) {
    return;
  }
  mask.refuse(fmt::format(
      "the mask '{}' is of another region than '{}' and '{}' in {}, or an axis runs the other way; "
      "put it on the same cells",
      mask.name(), cells.x.name(), cells.y.name(), cells.x.file->path()));
}

void check_lies_on_cells(const CoordinatePair& cells, const FileVariable& variable,
                         const Dataset& dataset) {
  const std::optional<CoordinatePair> own = comparable_coordinates(cells, variable, dataset);
  if (!own) return check_same_axes(cells, variable);
  if (cells_apart(cells.points(), own->points()) <= max_stagger) return;
  variable.refuse(
      fmt::format("'{}' is of another region than '{}' and '{}' in {}, or an axis runs the other "
                  "way; put it on "
                  "the same cells to --measure it",
                  variable.name(), cells.x.name(), cells.y.name(), cells.x.file->path()));
}

void check_no_unused_maps(const CoordinatePair& chosen, const FileVariable& u,
                          const FileVariable& v, const Dataset& dataset) {
  const auto plane_of = [](const FileVariable& one) {
    return std::array{one.info->dimensions.end()[-2], one.info->dimensions.back()};
  };
  const auto is_on_cells = [&](const FileVariable& map) {
    if (map.rows() != u.rows() || map.columns() != v.columns()) return false;
    return chosen.is_1d() ? plane_of(map) == std::array{plane_of(u)[0], plane_of(v)[1]}
                          : plane_of(map) != plane_of(u) && plane_of(map) != plane_of(v);
  };
  // Axes of length are true on their own plane. And the faces are all that is known of most models:
  // only ROMS and MOM6, by their names for those, should have had a known pair.
  if (chosen.is_1d() ? chosen.x.metres().has_value()
                     : chosen.x.name() != "geolon_u" &&
                           (chosen.x.name() != "lon_u" || u.columns() >= v.columns())) {
    return;
  }
  const std::optional<CoordinatePair> maps = maps_on(is_on_cells, dataset);
  if (!maps) return;
  try {
    if (chosen.is_1d() && !lies_off_axes(maps->points(), chosen.points())) return;
  } catch (const BadInput&) {  // they are no latitudes
    return;
  }
  maps->x.refuse(fmt::format(
      "'{0}' and '{1}' may be the maps of the cells, but without the names that their model gave "
      "them, '{2}' and '{3}' would be used; give --x {0} --y {1}{4}",
      maps->x.name(), maps->y.name(), chosen.x.name(), chosen.y.name(),
      chosen.is_1d() ? ", or name the axes if they are true" : ""));
}

std::vector<Box> sample_rows(const Coordinates2D& points) {
  if (points.rows * points.columns <= max_sampled_points || points.rows < 2) {
    return {{{0, 0}, {points.rows, points.columns}}};
  }
  constexpr std::int64_t pairs = 16;
  std::vector<Box> boxes;
  for (std::int64_t i = 0; i < pairs; ++i) {
    const std::int64_t row = (2 * i + 1) * (points.rows - 1) / (2 * pairs);
    boxes.push_back({{row, 0}, {row + 2, points.columns}});
  }
  return boxes;
}

std::vector<Box> all_rows(const Coordinates2D& points) {
  const std::int64_t step = std::max<std::int64_t>(max_sampled_points / points.columns, 1);
  std::vector<Box> boxes;
  for (std::int64_t row = 0; row + 1 < points.rows; row += step)
    boxes.push_back({{row, 0}, {std::min(row + step + 1, points.rows), points.columns}});
  return boxes;
}

const char* name_of(Stagger stagger) {
  return stagger == Stagger::none ? "none" : stagger == Stagger::after ? "after" : "before";
}

}  // namespace bw::grids
