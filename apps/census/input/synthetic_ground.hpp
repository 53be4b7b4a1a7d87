#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "census/input/source.hpp"

namespace census {

// The height of the synthetic ocean's ground under one block. It keeps the extremes of small
// squares too, so that the cells themselves are read only along coasts.
class Ground {
 public:
  struct Heights {
    std::uint8_t lowest = UINT8_MAX;
    std::uint8_t highest = 0;

    void add(Heights more) {
      *this = {std::min(lowest, more.lowest), std::max(highest, more.highest)};
    }
  };

  static constexpr std::int64_t square_rows = 8;
  static constexpr std::int64_t square_columns = 16;

  // `cells` are in C order, and then have a vector's worth of padding.
  Ground(const Rect& bounds, std::vector<std::uint8_t> cells);

  const Rect& bounds() const { return bounds_; }

  // In these two, rows and columns count from the block's first.
  const std::uint8_t* at(std::int64_t row, std::int64_t column) const {
    return &cells_[row * bounds_.columns + column];
  }
  // Bounds for the heights in a square of cells that begins at this one.
  Heights near(std::uint64_t row, std::uint64_t column) const {
    const Heights* const squares = &squares_[row / square_rows * squares_in_row_];
    Heights heights = squares[column / square_columns];
    heights.add(squares[(column + square_columns - 1) / square_columns]);
    return heights;
  }

  // False only if all of the block's cells in `rect` are above the sea level.
  bool may_have_sea(const Rect& rect, std::uint8_t sea_level) const;

 private:
  Rect bounds_;
  std::vector<std::uint8_t> cells_;
  std::int64_t squares_in_row_;
  std::vector<Heights> squares_;  // Each includes the one to its north.
};

}  // namespace census
