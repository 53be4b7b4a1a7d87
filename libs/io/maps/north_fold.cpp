#include "io/maps/north_fold.hpp"

#include <set>

#include "io/maps/cell_positions.hpp"

namespace bw::grids {
namespace {

// NEMO's newer versions may keep two rows beyond the one on the fold.
constexpr std::int64_t max_repeated_rows = 2;
constexpr std::int64_t sampled_columns = 32;
constexpr std::int64_t min_twins_in_a_row = 3;

double distance_squared(const Position& a, const Position& b) {
  const Position between = difference(a, b);
  return dot(between, between);
}

// Where a fold would run: along a row, or half a step beyond it.
class Line {
 public:
  Line(std::span<const Position> before, std::span<const Position> row, std::int64_t row_sum)
      : row_sum_(row_sum), columns_(std::ssize(row)) {
    const double beyond = row_sum % 2 == 0 ? 0 : 0.5;
    for (std::int64_t i = 0; i < columns_; ++i) {
      const Position step = difference(row[i], before[i]);
      steps_.push_back(step);
      steps_squared_.push_back(dot(step, step));
      Position& point = points_.emplace_back(row[i]);
      for (int k = 0; k < 3; ++k) point[k] += beyond * step[k];
    }
  }

  // The one whose twins meet, if the line runs back along itself.
  std::optional<Fold> fold() const {
    std::set<std::int64_t> sums;
    for (std::int64_t sample = 0; sample < sampled_columns; ++sample) {
      const std::int64_t column = sample * columns_ / sampled_columns;
      if (const auto other = nearest_to(column)) sums.insert((column + *other) % columns_);
    }
    for (const std::int64_t sum : sums) {
      const Fold fold{row_sum_, 2 * sum > columns_ ? sum - columns_ : sum, columns_};
      std::int64_t met = 0;
      std::int64_t known = 0;
      for (std::int64_t i = 0; i < columns_; ++i) {
        met += meet(i, fold.twin_column(i)) ? 1 : 0;
        known += std::isnan(points_[i][0]) ? 0 : 1;
      }
      if (4 * met >= known) return fold;
    }
    return std::nullopt;
  }

  // Also for only a part of its length, which then reaches one of its ends.
  bool runs_back() const {
    for (std::int64_t sample = 0; sample <= sampled_columns; ++sample) {
      const std::int64_t end = 1 + sample * (columns_ - 3) / sampled_columns;
      const std::optional<std::int64_t> other = nearest_to(end);
      if (!other) continue;
      std::int64_t in_a_row = 0;
      for (std::int64_t i = std::min(end, *other); i <= std::max(end, *other); ++i) {
        in_a_row = meet(i, end + *other - i) && !is_shrunk_at(i) ? in_a_row + 1 : 0;
        if (in_a_row == min_twins_in_a_row) return true;
      }
    }
    return false;
  }

  // Whether it has parts that face each other within about a cell, as the sides of a fold still do
  // when a stride has left no twins.
  bool faces_itself() const {
    for (std::int64_t sample = 0; sample <= sampled_columns; ++sample) {
      const std::int64_t first = sample * (columns_ - 1 - min_twins_in_a_row) / sampled_columns;
      std::int64_t column = first;
      while (column < first + min_twins_in_a_row && is_faced(column)) ++column;
      if (column == first + min_twins_in_a_row) return true;
    }
    return false;
  }

 private:
  bool is_faced(std::int64_t column) const {
    const Position& point = points_[column];
    const double reach =
        1.2 * steps_squared_[column] + 0.3 * distance_squared(point, points_[column + 1]);
    bool is_long = false;  // and so no small ring around a pole
    bool has_opposite = false;
    for (std::int64_t other = 0; other < columns_; ++other) {
      const double gap = distance_squared(point, points_[other]);
      is_long |= gap > 16 * reach;
      has_opposite |=
          gap < reach && dot(steps_[column], steps_[other]) < -0.7 * steps_squared_[column];
    }
    return is_long && has_opposite;
  }

  // To a point, as rows are that close in on a pole of the grid.
  bool is_shrunk_at(std::int64_t column) const {
    return 1e4 * distance_squared(points_[(column + 1) % columns_], points_[column]) <
           steps_squared_[column];
  }

  std::optional<std::int64_t> nearest_to(std::int64_t column) const {
    std::optional<std::int64_t> nearest;
    double least = INFINITY;
    for (std::int64_t other = 0; other < columns_; ++other) {
      const double distance = distance_squared(points_[column], points_[other]);
      if (other == column || !(distance < least)) continue;
      least = distance;
      nearest = other;
    }
    return nearest;
  }

  bool meet(std::int64_t column, std::int64_t twin) const {
    const double gap = 16 * distance_squared(points_[column], points_[twin]);
    return twin != column && gap < steps_squared_[column] &&
           gap < distance_squared(points_[(column + 1) % columns_], points_[column]);
  }

  std::int64_t row_sum_;
  std::int64_t columns_;
  std::vector<Position> points_;
  std::vector<Position> steps_;  // from the row before
  std::vector<double> steps_squared_;
};

}  // namespace

std::optional<Fold> find_fold(
    std::int64_t rows, std::int64_t columns,
    const std::function<std::vector<Position>(const Box&)>& positions_of) {
  const std::int64_t south = std::max<std::int64_t>(rows - max_repeated_rows - 2, 0);
  std::vector<Position> positions = positions_of({{south, 0}, {rows, columns}});
  // A regular grid's last row may close up at the pole, which is no fold.
  std::ranges::replace_if(positions, std::not_fn(is_usable), Position{NAN, NAN, NAN});
  const auto row = [&](std::int64_t j) {
    return std::span(positions).subspan((j - south) * columns, columns);
  };
  for (std::int64_t row_sum = 2 * (south + 1); row_sum < 2 * rows; ++row_sum) {
    if (auto fold = Line(row(row_sum / 2 - 1), row(row_sum / 2), row_sum).fold()) return fold;
  }
  return std::nullopt;
}

bool has_any_fold(std::int64_t rows, std::int64_t columns,
                  const std::function<std::vector<Position>(const Box&)>& positions_of) {
  if (columns < 2 * min_twins_in_a_row + 2) return false;
  for (const bool is_reversed : {false, true}) {
    std::vector<Position> before;
    for (auto j = std::max<std::int64_t>(rows - max_repeated_rows - 2, 0); j < rows; ++j) {
      const std::int64_t stored = is_reversed ? rows - 1 - j : j;
      std::vector<Position> row = positions_of({{stored, 0}, {stored + 1, columns}});
      std::ranges::replace_if(row, std::not_fn(is_usable), Position{NAN, NAN, NAN});
      if (!before.empty()) {
        const Line beyond(before, row, 2 * j + 1);
        if (Line(before, row, 2 * j).runs_back() || beyond.runs_back() || beyond.faces_itself())
          return true;
      }
      before = std::move(row);
    }
  }
  return false;
}

}  // namespace bw::grids
