#include "census/input/synthetic_ground.hpp"

#include "census/kernel.hpp"

namespace census {
namespace {

BW_KERNEL void widen(const std::uint8_t* cells, std::int64_t count, std::uint8_t* __restrict lowest,
                     std::uint8_t* __restrict highest) {
  for (std::int64_t i = 0; i < count; ++i) {
    lowest[i] = std::min(lowest[i], cells[i]);
    highest[i] = std::max(highest[i], cells[i]);
  }
}

}  // namespace

Ground::Ground(const Rect& bounds, std::span<const std::uint8_t> cells)
    : bounds_(bounds),
      cells_(bounds.rows * round_up(bounds.columns, square_columns)),
      squares_in_row_(divide_up(bounds.columns, square_columns)),
      squares_(divide_up(bounds.rows, square_rows) * squares_in_row_) {
  for (std::int64_t j = 0; j < bounds.rows; ++j) {
    for (std::int64_t i = 0; i < bounds.columns; i += square_columns) {
      std::copy_n(&cells[j * bounds.columns + i], std::min(square_columns, bounds.columns - i),
                  &cells_[index_of(j, i)]);
    }
  }
  for (std::int64_t south = 0; south < bounds.rows; south += square_rows) {
    std::vector<std::uint8_t> lowest(bounds.columns, UINT8_MAX);
    std::vector<std::uint8_t> highest(bounds.columns);
    for (std::int64_t j = south; j < std::min(south + 2 * square_rows, bounds.rows); ++j)
      widen(&cells[j * bounds.columns], bounds.columns, lowest.data(), highest.data());
    Heights* const squares = &squares_[south / square_rows * squares_in_row_];
    for (std::int64_t west = 0; west < bounds.columns; west += square_columns) {
      Heights heights;
      for (std::int64_t i = west; i < std::min(west + square_columns, bounds.columns); ++i)
        heights.add({lowest[i], highest[i]});
      squares[west / square_columns] = heights;
    }
  }
}

void Ground::prefetch_north_of(std::int64_t row, std::int64_t first_column,
                               std::int64_t columns) const {
  const std::int64_t next = row + square_rows;
  if (next + square_rows >= bounds_.rows) return;
  const Heights* const squares = &squares_[next / square_rows * squares_in_row_];
  const std::int64_t first = first_column / square_columns;
  __builtin_prefetch(squares + 4 * squares_in_row_ + first);
  for (std::int64_t i = first; i * square_columns < first_column + columns; ++i) {
    if (squares[i].lowest == squares[i].highest) continue;
    for (const std::int64_t j : {0, 4, 7}) __builtin_prefetch(at(next + j, i * square_columns));
  }
}

bool Ground::may_have_sea(const Rect& rect, std::uint8_t sea_level) const {
  const Rect own = bounds_.intersect(rect);
  const std::int64_t west = own.first_column - bounds_.first_column;
  for (std::int64_t j = 0; j < own.rows && own.columns > 0; j += square_rows) {
    for (std::int64_t i = west - west % square_columns; i < west + own.columns;
         i += square_columns) {
      if (near(own.first_row - bounds_.first_row + j, i).lowest <= sea_level) return true;
    }
  }
  return false;
}

}  // namespace census
