#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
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

  // `cells` are in C order.
  Ground(const Rect& bounds, std::span<const std::uint8_t> cells);

  const Rect& bounds() const { return bounds_; }

  // In these three, rows and columns count from the block's first. The cells of each column of
  // squares lie together, so the next row begins `square_columns` cells on.
  const std::uint8_t* at(std::uint64_t row, std::uint64_t column) const {
    return &cells_[index_of(row, column)];
  }
  // Bounds for the heights in this cell's square, and in the one to its north.
  const Heights& near(std::uint64_t row, std::uint64_t column) const {
    return squares_[row / square_rows * squares_in_row_ + column / square_columns];
  }
  // Asks for what the two calls above will read some rows further north.
  void prefetch_north_of(std::int64_t row, std::int64_t first_column, std::int64_t columns) const;

  // False only if all of the block's cells in `rect` are above the sea level.
  bool may_have_sea(const Rect& rect, std::uint8_t sea_level) const;

 private:
  std::size_t index_of(std::uint64_t row, std::uint64_t column) const {
    return (column / square_columns * bounds_.rows + row) * square_columns +
           column % square_columns;
  }

  Rect bounds_;
  std::vector<std::uint8_t> cells_;
  std::int64_t squares_in_row_;
  std::vector<Heights> squares_;  // Each includes the one to its north.
};

}  // namespace census
