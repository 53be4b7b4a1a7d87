#include "io/maps/cell_positions.hpp"

#include "io/maps/north_fold.hpp"
#include "io/maps/planes.hpp"

namespace bw::grids {
namespace {

// How many columns a model may repeat at the start and at the end of each row.
constexpr std::array<std::pair<int, int>, 3> repeated_columns{{{0, 0}, {0, 1}, {1, 1}}};
constexpr std::int64_t min_columns_of_cap = 16;

// Of some rows, how many have the positions to tell whether their two ends meet, and how many do.
struct SeamCount {
  std::int64_t known = 0;
  std::int64_t closed = 0;

  bool is_closed() const { return closed > 0 && 4 * closed >= known; }
};
using SeamCounts = std::array<SeamCount, repeated_columns.size()>;

void add_rows(const Coordinates2D& points, std::int64_t south, std::int64_t north,
              SeamCounts& counts) {
  const std::vector<Position> west = points.positions({{south, 0}, {north, 3}});
  const std::vector<Position> east =
      points.positions({{south, points.columns - 2}, {north, points.columns}});
  for (std::size_t k = 0; k < counts.size(); ++k) {
    const auto [at_start, at_end] = repeated_columns[k];
    for (std::int64_t j = 0; j < north - south; ++j) {
      const Position& first = west[3 * j + at_start];
      const Position step = difference(west[3 * j + at_start + 1], first);
      const Position gap = difference(difference(first, east[2 * j + 1 - at_end]), step);
      counts[k].closed += 4 * dot(gap, gap) < dot(step, step) ? 1 : 0;
      counts[k].known += std::isnan(dot(gap, gap)) ? 0 : 1;
    }
  }
}

// Reading a column costs as much as reading the whole file. So a tall grid is judged by a sample of
// its rows, unless that leaves any doubt.
SeamCounts count_rows(const Coordinates2D& points) {
  constexpr std::int64_t sampled_rows = 32;
  SeamCounts counts{};
  if (points.rows > 8 * sampled_rows) {
    for (std::int64_t i = 0; i < sampled_rows; ++i) {
      const std::int64_t row = (2 * i + 1) * points.rows / (2 * sampled_rows);
      add_rows(points, row, row + 1, counts);
    }
    const auto is_clear = [](const SeamCount& count) {
      return count.known == sampled_rows && (count.closed == 0 || 2 * count.closed > sampled_rows);
    };
    if (std::ranges::all_of(counts, is_clear)) return counts;
    counts = {};
  }
  add_rows(points, 0, points.rows, counts);
  return counts;
}

// The column at which the middle row first comes back to its start, or 0.
std::int64_t column_of_return(const Coordinates2D& points) {
  const std::int64_t middle = points.rows / 2;
  const std::vector<Position> row = points.positions({{middle, 0}, {middle + 1, points.columns}});
  const Position step = difference(row[1], row[0]);
  for (std::int64_t column = 3; column < points.columns; ++column) {
    const Position gap = difference(row[column], row[0]);
    if (4 * dot(gap, gap) < dot(step, step)) return column;
  }
  return 0;
}

// The rows of an Arctic cap may all begin and end at one of the grid's poles. They turn sharply
// there, so no seam is found. This tells those from rows that were cut short.
bool has_ends_apart(const Coordinates2D& points) {
  const std::vector<Position> west = points.positions({{0, 2}, {points.rows, 4}});
  const std::vector<Position> east =
      points.positions({{0, points.columns - 3}, {points.rows, points.columns - 2}});
  std::int64_t apart = 0;
  std::int64_t known = 0;
  for (std::int64_t j = 0; j < points.rows; ++j) {
    const Position step = difference(west[2 * j + 1], west[2 * j]);
    const Position gap = difference(west[2 * j], east[j]);
    apart += dot(gap, gap) > 36 * dot(step, step) ? 1 : 0;
    known += std::isnan(dot(gap, step)) ? 0 : 1;
  }
  return apart > 0 && 4 * apart >= known;
}

// Reading whole columns is slow, and a few of their points rule out a fold along most.
bool may_have_arctic_side(const Coordinates2D& points) {
  constexpr double sin_of_45_degrees = 0.7071;
  for (const std::int64_t i : {std::int64_t{0}, points.columns - 1}) {
    for (const int quarter : {1, 2, 3}) {
      const std::int64_t j = quarter * points.rows / 4;
      if (!(points.positions({{j, i}, {j + 1, i + 1}})[0][2] < sin_of_45_degrees)) return true;
    }
  }
  return false;
}

}  // namespace

CellPositions::CellPositions(Coordinates2D points, Stagger stagger, std::int64_t columns)
    : points_(std::move(points)), stagger_(stagger), columns_(columns) {
  if (points_.rows < 1 || points_.columns < 1 || columns < 1) {
    throw std::invalid_argument("a curvilinear grid has at least one row and one column");
  }
  find_seam();
}

CellPositions::CellPositions(Coordinates2D points, const Tiles& tiles)
    : points_(std::move(points)),
      stagger_(Stagger::none),
      columns_(points_.columns),
      tiles_(std::in_place, tiles, points_.rows, columns_) {}

void CellPositions::find_seam() {
  if (const auto ring = points_.ring) {
    periodic_ = true;
    first_column_ = ring->front();
    columns_ = ring->back() + 1 - first_column_;
    return;
  }
  if (points_.columns < 3) return;
  const SeamCounts counts = count_rows(points_);
  for (std::size_t k = 0; k < repeated_columns.size() && !periodic_; ++k) {
    if (!counts[k].is_closed()) continue;
    const auto [at_start, at_end] = repeated_columns[k];
    periodic_ = true;
    first_column_ = at_start;
    columns_ = points_.columns - at_start - at_end;
  }
  if (periodic_) return;
  // A wider overlap, as of longitudes from 20 to 420.
  Coordinates2D one_turn = points_;
  one_turn.columns = column_of_return(points_);
  periodic_ = one_turn.columns > 0 && count_rows(one_turn)[0].is_closed();
  if (periodic_) columns_ = one_turn.columns;
}

std::vector<Position> CellPositions::wrapped_points(const Box& box) const {
  const Planes out(box);
  std::vector<Position> result(box.cells(), {NAN, NAN, NAN});
  const std::int64_t south = std::max<std::int64_t>(out.first_row, 0);
  const std::int64_t north = std::min(out.end_row(), points_.rows);
  const auto copy = [&](std::int64_t column, std::int64_t inside, std::int64_t count) {
    const std::int64_t west = first_column_ + inside;
    const std::vector<Position> part = points_.positions({{south, west}, {north, west + count}});
    for (std::int64_t j = south; j < north; ++j) {
      std::copy_n(&part[(j - south) * count], count, &result[out.offset(0, j, column)]);
    }
  };
  for_each_stretch(out.first_column, out.end_column(), periodic_ ? columns_ : points_.columns,
                   periodic_, copy);
  return result;
}

CellPositions CellPositions::with_any_fold() && {
  if (tiles_ || points_.metres || (!periodic_ && columns_ < min_columns_of_cap))
    return std::move(*this);
  fold_ = find_fold(points_.rows, columns_, [this](const Box& box) { return as_stored(box); });
  if (fold_ && !periodic_) periodic_ = !has_ends_apart(points_);
  if (!periodic_) fold_.reset();
  return std::move(*this);
}

bool CellPositions::has_fold_as_edge() const {
  if (fold_ || tiles_ || points_.metres) return false;
  if (has_any_fold(points_.rows, columns_, [this](const Box& box) { return as_stored(box); }))
    return true;
  // It asks for one line at a time, whose order is the same either way.
  const auto column = [this](const Box& line) {
    return as_stored({{line.lower[1], line.lower[0]}, {line.upper[1], line.upper[0]}});
  };
  return !periodic_ && may_have_arctic_side(points_) &&
         has_any_fold(columns_, points_.rows, column);
}

std::vector<Position> CellPositions::of(const Box& cells) const {
  if (tiles_) {
    std::vector<Position> result(cells.cells(), {NAN, NAN, NAN});
    for (const detail::TilePatch& patch : tiles_->patches_in(cells))
      copy_patch<Position>(patch, points_.positions(patch.cells()), cells, result);
    return result;
  }
  std::vector<Position> result = as_stored(cells);
  if (!fold_) return result;
  const Planes out(cells);
  for (const Fold::Part& part : fold_->repeats_in(cells)) {
    const std::vector<Position> twins = as_stored(part.cells);
    const Planes points(part.points);
    for (std::int64_t j = 0; j < points.rows; ++j) {
      std::copy_n(twins.rbegin() + j * points.columns, points.columns,
                  &result[out.offset(0, points.first_row + j, points.first_column)]);
    }
  }
  return result;
}

std::vector<Position> CellPositions::as_stored(const Box& cells) const {
  if (stagger_ == Stagger::none) return wrapped_points(cells);
  Box box = cells;
  box.lower[1] += first_face(stagger_);
  box.upper[1] += first_face(stagger_) + 1;
  const std::vector<Position> faces = wrapped_points(box);
  const Planes out(cells);
  std::vector<Position> result;
  result.reserve(cells.cells());
  for (std::int64_t j = 0; j < out.rows; ++j) {
    for (std::int64_t i = 0; i < out.columns; ++i) {
      const Position& a = faces[j * (out.columns + 1) + i];
      const Position& b = faces[j * (out.columns + 1) + i + 1];
      result.push_back({(a[0] + b[0]) * 0.5, (a[1] + b[1]) * 0.5, (a[2] + b[2]) * 0.5});
    }
  }
  return result;
}

}  // namespace bw::grids
