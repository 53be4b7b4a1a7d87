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

Ground::Ground(const Rect& bounds, std::vector<std::uint8_t> cells)
    : bounds_(bounds),
      cells_(std::move(cells)),
      squares_in_row_(divide_up(bounds.columns, square_columns) + 1),
      squares_(divide_up(bounds.rows, square_rows) * squares_in_row_) {
  for (std::int64_t south = 0; south < bounds.rows; south += square_rows) {
    std::vector<std::uint8_t> lowest(bounds.columns, UINT8_MAX);
    std::vector<std::uint8_t> highest(bounds.columns);
    for (std::int64_t j = south; j < std::min(south + 2 * square_rows, bounds.rows); ++j)
      widen(at(j, 0), bounds.columns, lowest.data(), highest.data());
    Heights* const squares = &squares_[south / square_rows * squares_in_row_];
    for (std::int64_t west = 0; west < bounds.columns; west += square_columns) {
      Heights heights;
      for (std::int64_t i = west; i < std::min(west + square_columns, bounds.columns); ++i)
        heights.add({lowest[i], highest[i]});
      squares[west / square_columns] = heights;
    }
  }
}

bool Ground::may_have_sea(const Rect& rect, std::uint8_t sea_level) const {
  const Rect own = bounds_.intersect(rect);
  for (std::int64_t j = 0; j < own.rows; j += square_rows) {
    for (std::int64_t i = 0; i < own.columns; i += square_columns) {
      const Heights heights =
          near(own.first_row - bounds_.first_row + j, own.first_column - bounds_.first_column + i);
      if (heights.lowest <= sea_level) return true;
    }
  }
  return false;
}

}  // namespace census
