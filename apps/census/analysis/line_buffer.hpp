#pragma once

// Holds the latest rows of u and v in a sweep from south to north, and smooths them in place (step
// 1 of docs/spec/census.md). Each pass writes a row's result over the row to its south, which the
// pass no longer needs. So after p passes, row j is in slot j - p.
//
// Most cells are nowhere near a coast, so the rows of each band get a land mask once. A pass skips
// the groups of columns that are all land, and tests for land only in those along a coast.

#include "census/analysis/smoothing.hpp"
#include "census/analysis/stencils.hpp"
#include "census/geometry.hpp"
#include "census/scratch.hpp"

namespace census {

class LineBuffer {
 public:
  // Each pass makes one more of the `columns` invalid at either end. The cell in `aligned_column`,
  // which is 1 or more, is aligned to the widest vector.
  LineBuffer(std::int64_t passes, std::int64_t columns, std::int64_t aligned_column = 1);

  void restart();

  // The sweep advances in steps of `step_rows` rows. In each step the caller calls advance(), fills
  // the newest() rows, calls mask_land() after each band of them, and calls smooth(). In the newest
  // rows, `aligned_column` cells at either end are undefined unless the caller fills them.
  void advance();
  Components<float*> newest(int row) const;
  void mask_land(int first_row, Land land);
  void smooth(std::int64_t passes);

  // Rows are counted from the first of the latest step, and go back at most passes + 1.
  bool has_sea(std::int64_t row) const;

  // The three latest rows that have had every pass, as of the step's new row number `row`. They
  // start at `column`.
  Rows smoothed(int row, int component, std::int64_t column) const;
  Components<float*> latest_smoothed(int row, std::int64_t column);  // the northern one of those

 private:
  Lines lines_from(std::int64_t slot_from_end) const;
  void divide_now();

  std::int64_t passes_;
  std::int64_t columns_;
  std::int64_t aligned_at_;    // the place of the aligned column in a slot
  std::int64_t first_column_;  // the place of column 0
  std::int64_t group_columns_ = group_columns();
  std::int64_t groups_;
  std::int64_t stride_;
  std::int64_t v_offset_;  // from a cell of u to the same cell of v
  Scratch<float> storage_;
  std::vector<float*> slots_;    // They are aligned.
  std::vector<LandMask> masks_;  // of each group
  std::uint32_t sea_ = 0;        // that of any group
  float* seams_;
  bool defers_divisions_ = false;  // until the level shows a tiny or a huge value
  // Overflow makes a NaN, which then counts as land but is not in the land mask. So once it is
  // possible, every cell is tested.
  bool may_overflow_ = false;
};

}  // namespace census
