// The holes, the seam and the fold of 2-D coordinates.

#include <blockwork/io/map_layout.hpp>
#include <cmath>
#include <set>

#include "io/maps/cell_positions.hpp"

namespace bw {
namespace {

constexpr int deciding_lines = 3;
constexpr int no_hole = -1;

// The distance of each cell from the one before, along the row (axis 1) or the column (axis 0) of
// that number. It is NaN where a position is missing.
std::vector<double> steps_in_line(const Coordinates2D& points, int axis, std::int64_t number) {
  Box line{{0, 0}, {points.rows, points.columns}};
  line.lower[1 - axis] = number;
  line.upper[1 - axis] = line.lower[1 - axis] + 1;
  const std::vector<Position> p = points.positions(line);
  std::vector<double> steps(p.size(), NAN);
  for (std::size_t i = 1; i < p.size(); ++i) {
    const Position step = grids::difference(p[i], p[i - 1]);
    steps[i] = std::sqrt(grids::dot(step, step));
  }
  return steps;
}

// For each cell, `votes` counts the lines that have a hole before it, or is `no_hole`. A line is
// judged as an axis whose coordinate is the sum of its known steps.
void add_votes(std::span<const double> steps, std::vector<int>& votes) {
  std::vector<double> distances{0};
  for (const double step : steps) {
    if (!std::isnan(step)) distances.push_back(distances.back() + step);
  }
  const std::vector<std::int64_t> holes = layout_of(distances, std::nullopt).holes;
  for (std::int64_t cell = 0, known = 0; cell < std::ssize(steps); ++cell) {
    if (std::isnan(steps[cell])) continue;
    const bool is_hole = std::ranges::binary_search(holes, ++known);
    if (votes[cell] != no_hole && votes[cell] < deciding_lines)
      votes[cell] = is_hole ? votes[cell] + 1 : no_hole;
  }
}

// For a step that few of the sampled lines know. It asks the first, the middle and the last of all
// that do, so that the jump of one line, as of one drifter among many, makes no hole.
bool is_confirmed(const Coordinates2D& points, int axis, std::int64_t cell) {
  Box across{{0, 0}, {points.rows, points.columns}};
  std::vector<int> votes(across.upper[axis]);
  const auto positions_at = [&](std::int64_t at) {
    across.lower[axis] = at;
    across.upper[axis] = at + 1;
    return points.positions(across);
  };
  const std::vector<Position> before = positions_at(cell - 1);
  const std::vector<Position> after = positions_at(cell);
  std::vector<std::int64_t> known;
  for (std::int64_t line = 0; line < std::ssize(after); ++line) {
    if (!std::isnan(before[line][0] + after[line][0])) known.push_back(line);
  }
  if (std::ssize(known) < deciding_lines) return false;
  for (const std::int64_t line : {known.front(), known[known.size() / 2], known.back()})
    add_votes(steps_in_line(points, axis, line), votes);
  return votes[cell] == deciding_lines;
}

}  // namespace

std::vector<std::int64_t> holes_along(const Coordinates2D& points, int axis) {
  std::vector<int> votes(axis == 0 ? points.rows : points.columns);
  votes.at(0) = no_hole;
  const std::int64_t width = axis == 0 ? points.columns : points.rows;
  std::set<std::int64_t> lines;  // In a narrow grid, several sixteenths are one line.
  for (const int sixteenths : {8, 4, 12, 2, 14, 6, 10, 1, 15, 3, 13, 5, 11, 7, 9}) {
    const std::int64_t line = sixteenths * width / 16;
    if (!lines.insert(line).second) continue;
    add_votes(steps_in_line(points, axis, line), votes);
    // Reading a column is slow, so no more are read for rows that three of them lack.
    const int least = axis == 0 && std::ssize(lines) >= deciding_lines ? 1 : 0;
    if (std::ranges::none_of(votes, [&](int n) { return n >= least && n < deciding_lines; })) break;
  }
  std::vector<std::int64_t> holes;
  for (std::int64_t cell = 0; cell < std::ssize(votes); ++cell) {
    if (votes[cell] == std::min<std::int64_t>(deciding_lines, width) ||
        (votes[cell] > 0 && is_confirmed(points, axis, cell)))
      holes.push_back(cell);
  }
  return holes;
}

void MapLayout::add_holes(Breaks& breaks, int axes) const {
  for (const int axis : {0, 1}) {
    for (const std::int64_t hole : holes[axis]) breaks[axes - 2 + axis].push_back(hole);
  }
}

MapLayout layout_of(Coordinates2D points) {
  points.read = [read = std::move(points.read)](const Box& box, double* x, double* y) {
    read(box, x, y);
    std::replace_if(
        y, y + box.cells(), [](double one) { return std::abs(one) > 90; }, NAN);
  };
  const auto cells = grids::CellPositions(points, Stagger::none, points.columns).with_any_fold();
  MapLayout layout{.holes = {holes_along(points, 0), holes_along(points, 1)},
                   .is_closed = cells.periodic(),
                   .first_column = cells.first_column(),
                   .columns = cells.columns(),
                   .fold = cells.fold(),
                   .has_fold_as_edge = cells.has_fold_as_edge()};
  if (layout.fold) {
    const std::int64_t last_row = layout.fold->last_row();
    std::erase_if(layout.holes[0], [&](std::int64_t row) { return row > last_row; });
  }
  return layout;
}

}  // namespace bw
