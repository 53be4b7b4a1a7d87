#pragma once

// The latest rows of u and v in a sweep from south to north, and step 1 of census.md on them. Pass
// p leaves row j in slot j - p, over the row to its south, which it no longer needs.
//
// Most of a pass's work is to test for land, and most cells are nowhere near a coast. So each
// step's rows are charted once, in groups of `lanes` columns: a pass skips the groups that are all
// land, and tests only in those along a coast.

#include "census/analysis/stencils.hpp"
#include "census/geometry.hpp"

namespace census {

// Which of the cells that are unpacked into a window are land.
enum class Land : std::uint8_t {
  not_finite,  // in u or v
  also_zero,   // in both
  marked,      // only what is undefined already, in each component by itself
};

// What a step's rows hold, with a bit for each of 64 groups of columns.
struct Waters {
  std::uint64_t sea = 0;   // the group has some sea
  std::uint64_t land = 0;  // the group has some land, or the column on either side of it has
};

// Rows that a pass asks the processor to fetch as it goes, a line for each group that it smooths.
// Smoothing needs no memory beyond the nearest cache, so it hides the wait for these.
struct RowsAhead {
  const float* first = nullptr;  // at the window's first column; null for none
  std::int64_t stride = 0;
};

class Window {
 public:
  // Passes advance this many rows at a time, so that each finds them in the nearest cache.
  static constexpr int step_rows = 4;

  // The outermost of the `columns` are read, but not smoothed.
  Window(std::int64_t passes, std::int64_t columns);

  void restart() { may_overflow_ = false; }

  // A step: make room, fill each of the newest rows, chart them, and make each pass in turn.
  void advance();
  Components<float*> newest(int row) const;
  void chart(Land land);
  void smooth(std::int64_t pass, RowsAhead ahead = {});

  // Rows are counted from the first of the latest step, and go back at most passes + 1.
  bool has_sea(std::int64_t row) const;

  // The last three rows that all passes had finished when the step's `row` went in, from `column`
  // on.
  Rows smoothed(int row, int component, std::int64_t column) const;

 private:
  const Waters* chart_of(std::int64_t row) const;

  std::int64_t passes_;
  std::int64_t groups_;
  std::int64_t words_;
  std::int64_t v_offset_;  // from a cell of u to the same cell of v
  std::vector<float> storage_;
  std::vector<float*> slots_;   // each points at its second column, which is aligned
  std::vector<Waters> charts_;  // of the last few steps, the latest first
  std::vector<Waters> joined_;
  // Overflow makes NaN, which then counts as land but is on no chart. So every cell is tested.
  bool may_overflow_ = false;
};

}  // namespace census
