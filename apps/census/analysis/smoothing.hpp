#pragma once

// The two kernels of a LineBuffer. Both work on one step of rows, in groups of `lanes` columns.

#include <cstdint>
#include <span>

#include "census/prefetch_queue.hpp"

namespace census {

// Each smoothing pass advances by this many rows at a time, which it keeps in registers.
inline constexpr int step_rows = 4;

// Which of the cells that are unpacked into a line buffer are land.
enum class Land : std::uint8_t {
  not_finite,  // u or v is not finite
  also_zero,   // the same, or both are 0
  marked,      // only what is undefined already, in each component by itself
};

// Where some rows have sea and land. Each bit stands for one group of columns.
struct LandMask {
  std::uint64_t sea = 0;   // The group has some sea.
  std::uint64_t land = 0;  // The group has some land, or the column on either side of it has.
};

// Columns that have sea, in whole groups.
struct Stretch {
  std::int32_t first;
  std::int32_t end;
  bool is_near_land;
};

// Rows of a line buffer. Each is aligned, and has a group of padding at both ends.
struct Lines {
  float* const* u;
  std::int64_t v_offset;  // from a cell of u to the same cell of v
  std::int64_t groups;
  // The cells before and after these are padding, which is undefined but does not count as land.
  std::int64_t first_column;
  std::int64_t end_column;
};

// Makes land undefined in `step_rows` rows, and adds them to `mask`. Returns whether any value is
// so large that smoothing may overflow.
bool mask_land(const Lines& lines, Land land, LandMask* mask);

// One pass of step 1 of census.md over `step_rows` + 2 rows. It writes each of the inner rows over
// the row to its south. The stretches go from west to east, and those that are not near land must
// hold no huge value.
void smooth_lines(const Lines& lines, std::span<const Stretch> stretches,
                  PrefetchQueue::Cursor& ahead);

}  // namespace census
