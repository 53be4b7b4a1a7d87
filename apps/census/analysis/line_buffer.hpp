#pragma once

// Holds the latest rows of u and v in a sweep from south to north, and smooths them in place (step
// 1 of docs/spec/census.md). Each pass writes a row's result over the row to its south, which the
// pass no longer needs. So after p passes, row j is in slot j - p.
//
// Most cells are nowhere near a coast, so the rows of each step get a land mask once. A pass skips
// the groups of columns that are all land, and tests for land only in those along a coast.

#include "census/analysis/smoothing.hpp"
#include "census/analysis/stencils.hpp"
#include "census/geometry.hpp"

namespace census {

class LineBuffer {
 public:
  // Each pass makes one more of the `columns` invalid at either end. The cell in `aligned_column`,
  // which is 1 or more, is aligned to the widest vector.
  LineBuffer(std::int64_t passes, std::int64_t columns, std::int64_t aligned_column = 1);

  void restart() { may_overflow_ = false; }

  // The sweep advances in steps of `step_rows` rows. In each step the caller calls advance(), fills
  // the newest() rows, calls mask_land(), and calls smooth() for each pass in turn.
  void advance();
  Components<float*> newest(int row) const;
  void mask_land(Land land);
  void smooth(std::int64_t pass, PrefetchQueue::Cursor& ahead);

  // Where the latest pass found sea, in columns from the aligned one.
  void for_each_stretch(const auto& visit) const {
    for (const Stretch& stretch : stretches_)
      visit(stretch.first - aligned_at_, stretch.end - aligned_at_);
  }

  // Rows are counted from the first of the latest step, and go back at most passes + 1.
  bool has_sea(std::int64_t row) const;

  // The three latest rows that have had every pass, as of the step's new row number `row`. They
  // start at `column`.
  Rows smoothed(int row, int component, std::int64_t column) const;

 private:
  Lines lines_from(std::int64_t slot_from_end) const;
  const LandMask* mask_of(std::int64_t row) const;
  void find_stretches(const LandMask* latest, const LandMask* oldest);

  std::int64_t passes_;
  std::int64_t columns_;
  std::int64_t aligned_at_;    // the place of the aligned column in a slot
  std::int64_t first_column_;  // the place of column 0, from -1 up
  std::int64_t groups_;
  std::int64_t words_;
  std::int64_t v_offset_;  // from a cell of u to the same cell of v
  std::vector<float> storage_;
  std::vector<float*> slots_;    // They are aligned.
  std::vector<LandMask> masks_;  // of the last few steps, the latest first
  // Several passes in a row read the rows of the same steps, and so share these.
  std::vector<Stretch> stretches_;
  std::pair<const LandMask*, const LandMask*> stretches_of_;
  // Overflow makes a NaN, which then counts as land but is not in the land mask. So once it is
  // possible, every cell is tested.
  bool may_overflow_ = false;
};

}  // namespace census
