// Finds the land in new rows of a line buffer, and prepares them for the first pass of smoothing.

#include <algorithm>
#include <array>
#include <bit>

#include "census/analysis/smoothing.hpp"
#include "census/kernel.hpp"
#include "census/simd.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "census/analysis/land_mask.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "census/simd_inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace census::HWY_NAMESPACE {
namespace {

constexpr float huge = 0x1p62F;
static_assert(62 + 3 * most_deferred_divisions < 127);

constexpr int group_lanes = 2 * vector_lanes;

// One group of columns in the rows of a band.
struct Tile {
  std::array<float*, band_rows> rows;
  std::int64_t u_first;
  std::int64_t v_first;

  HWY_INLINE float* at(int row, int component, int half = 0) const {
    return rows[row] + (component == 0 ? u_first : v_first) + half * vector_lanes;
  }
};

// What a tile holds.
struct Group {
  bool has_sea = false;
  std::uint32_t land = 0;  // a bit for each column that has any
};

// Stores a row of a tile. `least` keeps the bits of twice the least magnitude, less 1, which leaves
// out the zeros.
template <bool Deinterleaves>
HWY_INLINE void store(Floats low, Floats high, float* out, Words& least) {
  Pair<Floats> cells{low, high};
  if constexpr (Deinterleaves) {
    const auto size = [](Floats values) HWY_ATTR {
      return hn::BitCast(words, values) + hn::BitCast(words, values) - hn::Set(words, 1);
    };
    least = hn::Min(least, hn::Min(size(low), size(high)));
    cells = deinterleave(low, high);
  }
  hn::Store(cells.first, floats, out);
  hn::Store(cells.second, floats, out + vector_lanes);
}

// Most tiles are open sea, or land that is undefined already. That takes few operations to see.
HWY_INLINE bool is_open_sea(const Tile& tile, Land land) {
  Pair<Floats> squares{hn::Zero(floats), hn::Zero(floats)};
#pragma GCC unroll 8
  for (int i = 0; i < 2 * band_rows; ++i) {
    const Floats u = hn::Load(floats, tile.at(i / 2, 0, i % 2));
    const Floats v = hn::Load(floats, tile.at(i / 2, 1, i % 2));
    squares = {hn::MulAdd(u, u, squares.first), hn::MulAdd(v, v, squares.second)};
  }
  if (!hn::AllTrue(floats, hn::Lt(squares.first + squares.second, hn::Set(floats, huge * huge))))
    return false;
  if (land != Land::also_zero) return true;
  Words least = hn::Set(words, 1);
#pragma GCC unroll 8
  for (int i = 0; i < 2 * band_rows; ++i) {
    const Floats either = hn::Or(hn::Load(floats, tile.at(i / 2, 0, i % 2)),
                                 hn::Load(floats, tile.at(i / 2, 1, i % 2)));
    least = hn::Min(least, hn::BitCast(words, hn::Abs(either)));
  }
  return hn::AllFalse(words, hn::Eq(least, hn::Zero(words)));
}

HWY_INLINE bool is_all_undefined(const Tile& tile) {
  Floats common_bits = hn::Set(floats, undefined);
#pragma GCC unroll 16
  for (int i = 0; i < 4 * band_rows; ++i)
    common_bits = hn::And(common_bits, hn::Load(floats, tile.at(i / 4, i / 2 % 2, i % 2)));
  return hn::AllFalse(floats, is_defined(common_bits));
}

template <bool Deinterleaves>
HWY_INLINE Group mixed_group(const Tile& tile, Land land, Words& least, bool& has_huge_value) {
  const Floats infinity = hn::Set(floats, INFINITY);
  const Floats limit = hn::Set(floats, huge);
  const Floats land_speed = hn::Set(floats, land == Land::also_zero ? 0 : undefined);
  Mask any_sea = hn::FirstN(floats, 0);
  Mask any_huge = any_sea;
  Pair<Mask> all_sea{hn::Not(any_sea), hn::Not(any_sea)};
  const auto marked = [&](int row, int half, Mask& all) HWY_ATTR {
    Floats u = hn::Load(floats, tile.at(row, 0, half));
    Floats v = hn::Load(floats, tile.at(row, 1, half));
    if (land == Land::marked) {
      any_sea = hn::Or(any_sea, hn::Or(is_defined(u), is_defined(v)));
      all = hn::And(all, hn::And(is_defined(u), is_defined(v)));
    } else {
      const Mask is_finite = hn::And(hn::Lt(hn::Abs(u), infinity), hn::Lt(hn::Abs(v), infinity));
      const Mask is_sea = hn::AndNot(hn::Eq(hn::Abs(u) + hn::Abs(v), land_speed), is_finite);
      u = undefined_unless(is_sea, u);
      v = undefined_unless(is_sea, v);
      any_sea = hn::Or(any_sea, is_sea);
      all = hn::And(all, is_sea);
    }
    any_huge = hn::Or(any_huge, hn::Or(hn::Gt(hn::Abs(u), limit), hn::Gt(hn::Abs(v), limit)));
    return Pair<Floats>{u, v};
  };
#pragma GCC unroll band_rows
  for (int row = 0; row < band_rows; ++row) {
    const Pair<Floats> low = marked(row, 0, all_sea.first);
    const Pair<Floats> high = marked(row, 1, all_sea.second);
    store<Deinterleaves>(low.first, high.first, tile.at(row, 0), least);
    store<Deinterleaves>(low.second, high.second, tile.at(row, 1), least);
  }
  has_huge_value |= !hn::AllFalse(floats, any_huge);
  return {!hn::AllFalse(floats, any_sea),
          bits_of(hn::Not(all_sea.first)) | bits_of(hn::Not(all_sea.second)) << vector_lanes};
}

template <bool Deinterleaves>
HWY_INLINE Group mask_group(const Tile& tile, Land land, Words& least, bool& has_huge_value) {
  if (!is_open_sea(tile, land)) {
    return is_all_undefined(tile) ? Group{.land = UINT32_MAX >> (32 - group_lanes)}
                                  : mixed_group<Deinterleaves>(tile, land, least, has_huge_value);
  }
  if constexpr (Deinterleaves) {
#pragma GCC unroll 8
    for (int i = 0; i < 2 * band_rows; ++i) {
      float* const cells = tile.at(i / 2, i % 2);
      store<true>(hn::Load(floats, cells), hn::Load(floats, cells + vector_lanes), cells, least);
    }
  }
  return {.has_sea = true};
}

template <bool Deinterleaves>
HWY_NOINLINE HWY_FLATTEN BandSummary mask_band(const Lines lines, Land land, LandMask* masks) {
  Tile tile{{}, 0, lines.v_offset};
#pragma GCC unroll band_rows
  for (int row = 0; row < band_rows; ++row) tile.rows[row] = lines.u[row];
  BandSummary band;
  Words least = hn::Set(words, UINT32_MAX);
  std::uint32_t land_to_west = 0;
  for (std::int64_t index = 0; index < lines.groups; ++index) {
    Group group = mask_group<Deinterleaves>(tile, land, least, band.has_huge_value);
    if (group.land != 0) {
      const auto bit_of = [&](std::int64_t column) {
        return std::uint64_t{1} << std::clamp<std::int64_t>(column - tile.u_first, 0, group_lanes);
      };
      group.land &= bit_of(lines.end_column) - bit_of(lines.first_column);
      if (index > 0) masks[index - 1].land |= group.land & 1;
    }
    masks[index] = {masks[index].sea << 1 | std::uint32_t{group.has_sea},
                    masks[index].land << 1 | std::uint32_t{(group.land | land_to_west) != 0}};
    land_to_west = group.land >> (group_lanes - 1);
    band.has_sea |= group.has_sea;
    tile.u_first += group_lanes;
    tile.v_first += group_lanes;
  }
  // From this exponent up, a value's lowest bit survives the divisions of all passes.
  const auto exponent =
      static_cast<std::uint32_t>(1 + 3 * std::min<std::int64_t>(lines.passes, 84));
  band.has_tiny_value = !hn::AllFalse(words, hn::Lt(least, hn::Set(words, exponent << 24)));
  return band;
}

BandSummary mask_land(const Lines& lines, Land land, LandMask* masks) {
  return lines.passes > 0 ? mask_band<true>(lines, land, masks)
                          : mask_band<false>(lines, land, masks);
}

std::int64_t group_columns() { return group_lanes; }

}  // namespace
}  // namespace census::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace census {

std::int64_t group_columns() { return CENSUS_DISPATCH(group_columns)(); }

BandSummary mask_land(const Lines& lines, Land land, LandMask* masks) {
  return CENSUS_DISPATCH(mask_land)(lines, land, masks);
}

}  // namespace census
#endif
