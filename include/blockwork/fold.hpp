#pragma once

// The north fold of a tripolar grid, where the two halves of the last row meet back to back.

#include <algorithm>
#include <blockwork/grid.hpp>
#include <cstdint>
#include <vector>

namespace bw {

// Each point (j, i) is the same place as its twin, (row_sum - j, column_sum - i), with columns
// taken around the globe. So a half turn leads from the grid to what lies beyond its fold. Of two
// twins, one is a cell and the other only repeats it. If `row_sum` is even, the fold runs along a
// row, of which one half repeats the other. If it is odd, it runs between two rows.
struct Fold {
  std::int64_t row_sum = 0;
  std::int64_t column_sum = 0;
  std::int64_t columns = 0;  // around the globe

  bool operator==(const Fold&) const = default;

  std::int64_t twin_column(std::int64_t column) const {
    return wrapped(column_sum - column, columns);
  }
  // Of those that have cells.
  std::int64_t last_row() const { return row_sum / 2; }
  bool repeats(std::int64_t row, std::int64_t column) const {
    return 2 * row > row_sum ||
           (2 * row == row_sum && wrapped(2 * column - column_sum, 2 * columns) > columns);
  }

  // Both are boxes of (row, column). The points of one, in C order, are those of the other in
  // reverse.
  struct Part {
    Box points;
    Box cells;  // inside the grid
  };

  // The points of a box of (row, column) that repeat a cell. It may reach outside the grid.
  std::vector<Part> repeats_in(const Box& box) const {
    std::vector<Part> parts;
    const auto add_rows = [&](std::int64_t south, std::int64_t north) {
      south = std::max(south, box.lower[0]);
      north = std::min(north, box.upper[0]);
      for (std::int64_t west = box.lower[1], east = 0; south < north && west < box.upper[1];
           west = east) {
        const std::int64_t end = twin_column(west) + 1;
        east = std::min(box.upper[1], west + end);
        if (2 * south == row_sum) east = std::min(east, end_of_half(west));
        if (!repeats(south, west)) continue;
        parts.push_back({{{south, west}, {north, east}},
                         {{row_sum + 1 - north, end - (east - west)}, {row_sum + 1 - south, end}}});
      }
    };
    if (row_sum % 2 == 0) add_rows(last_row(), last_row() + 1);
    add_rows(last_row() + 1, row_sum + 1);
    return parts;
  }

 private:
  static std::int64_t wrapped(std::int64_t value, std::int64_t period) {
    return (value % period + period) % period;
  }
  // In a row on the fold, the next column from which repeats() gives the other answer.
  std::int64_t end_of_half(std::int64_t column) const {
    const std::int64_t twice = wrapped(2 * column - column_sum, 2 * columns);
    return column + ((twice > columns ? 2 * columns - 1 : columns) - twice) / 2 + 1;
  }
};

}  // namespace bw
