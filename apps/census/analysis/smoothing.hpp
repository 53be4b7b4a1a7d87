#pragma once

// The two kernels of a LineBuffer. Both work on a few rows, in groups of two or four vectors of
// columns. From before the first pass until the last, a group is deinterleaved: its columns are
// dealt to its vectors in turn. Most neighbors in the row then need no shift of lanes.

#include <cstdint>

namespace census {

// Each smoothing pass advances by this many rows at a time, which it keeps in registers.
inline constexpr int step_rows = 8;
// Land is noted for bands of this many rows, which divides `step_rows`.
inline constexpr int band_rows = 4;

// The columns of a group, with the instruction set in use. It divides 2 * `lanes`.
std::int64_t group_columns();

// Which of the cells that are unpacked into a line buffer are land.
enum class Land : std::uint8_t {
  not_finite,  // u or v is not finite
  also_zero,   // the same, or both are 0
  marked,      // only what is undefined already, in each component by itself
};

// Where one group of columns has sea and land. Each bit stands for a band, and bit 0 for the
// latest.
struct LandMask {
  std::uint32_t sea = 0;   // The group has some sea.
  std::uint32_t land = 0;  // The group has some land, or the column on either side of it has.
};

// The bits of the bands that hold the rows from `latest` to `oldest`, which count back from 0.
constexpr std::uint32_t bands_of(std::int64_t latest, std::int64_t oldest) {
  return (2U << oldest / band_rows) - (1U << latest / band_rows);
}

// Rows of a line buffer. Each is aligned, and has a vector of padding at both ends.
struct Lines {
  float* const* u;
  std::int64_t v_offset;  // from a cell of u to the same cell of v
  std::int64_t groups;
  // The cells before and after these are padding, which is undefined but does not count as land.
  std::int64_t first_column;
  std::int64_t end_column;
  std::int64_t passes;  // that each row gets in all
};

// Each pass ends with a division by 8. Up to this many can leave all their divisions to the last
// one, which changes no bit unless a value is tiny or huge.
inline constexpr std::int64_t most_deferred_divisions = 20;

// What a band holds in any of its groups.
struct BandSummary {
  bool has_sea = false;
  bool has_tiny_value = false;  // so small that the division of some pass may round
  bool has_huge_value = false;  // so large that passes without divisions may overflow
};

// Makes land undefined in a band, and shifts the band into the mask of each group. It deinterleaves
// the band if there are any passes.
BandSummary mask_land(const Lines& lines, Land land, LandMask* masks);

// Advances the first `passes` passes of step 1 of census.md by `step_rows` rows. Pass 0 reads
// `step_rows` + 2 rows from `lines.u` on, and each later one starts two rows earlier. A pass writes
// each of its inner rows over the row to its south. Groups that are not near land must hold no huge
// value. `seams` is aligned room for `passes` * `step_rows` * `lanes` values.
void smooth_lines(const Lines& lines, const LandMask* masks, std::int64_t passes,
                  bool defers_divisions, float* seams);

}  // namespace census
