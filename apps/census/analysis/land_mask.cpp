// Finds the land in new rows of a line buffer, and prepares them for the first pass of smoothing.

#include <algorithm>
#include <array>
#include <atomic>
#include <bit>

#include "census/analysis/smoothing.hpp"
#include "census/kernel.hpp"
#include "census/simd.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "census/analysis/land_mask.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "census/analysis/phases_inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace census::HWY_NAMESPACE {
namespace {

constexpr float huge = 0x1p62F;
static_assert(62 + 3 * most_deferred_divisions < 127);

// One group of columns in the rows of a band.
struct Tile {
  std::array<float*, band_rows> rows;
  std::int64_t u_first;
  std::int64_t v_first;

  HWY_INLINE float* at(int row, int component, int part = 0) const {
    return rows[row] + (component == 0 ? u_first : v_first) + part * vector_lanes;
  }
};

// What a tile holds.
struct Group {
  bool has_sea = false;
  std::uint32_t land = 0;  // a bit for each column that has any
};

// Calls `visit(part, u, v)` with the addresses of each vector of a tile's cells.
HWY_INLINE void for_each_vector(const Tile& tile, const auto& visit) {
#pragma GCC unroll 16
  for (int i = 0; i < phases * band_rows; ++i) {
    const int part = i / band_rows;
    visit(part, tile.at(i % band_rows, 0, part), tile.at(i % band_rows, 1, part));
  }
}

// Most tiles are open sea, or land that is undefined already. That takes few operations to see.
HWY_INLINE bool is_open_sea(const Tile& tile, Land land) {
  Registers<Floats, 4> squares(hn::Zero(floats));
  for_each_vector(tile, [&](int part, const float* u, const float* v) HWY_ATTR {
    const int k = part % 2 * 2;
    squares[k] = hn::MulAdd(hn::Load(floats, u), hn::Load(floats, u), squares[k]);
    squares[k + 1] = hn::MulAdd(hn::Load(floats, v), hn::Load(floats, v), squares[k + 1]);
  });
  const Floats total = (squares[0] + squares[1]) + (squares[2] + squares[3]);
  // Without room for a tile in the registers, GCC would copy all of it to the stack.
  if (phases > 2) std::atomic_signal_fence(std::memory_order_seq_cst);
  if (!hn::AllTrue(floats, hn::Lt(total, hn::Set(floats, huge * huge)))) return false;
  if (land != Land::also_zero) return true;
  Words least = hn::Set(words, 1);
  for_each_vector(tile, [&](int /*part*/, const float* u, const float* v) HWY_ATTR {
    const Floats either = hn::Or(hn::Load(floats, u), hn::Load(floats, v));
    least = hn::Min(least, hn::BitCast(words, hn::Abs(either)));
  });
  return hn::AllFalse(words, hn::Eq(least, hn::Zero(words)));
}

HWY_INLINE bool is_all_undefined(const Tile& tile) {
  Floats common_bits = hn::Set(floats, undefined);
  for_each_vector(tile, [&](int /*part*/, const float* u, const float* v) HWY_ATTR {
    common_bits = hn::And(common_bits, hn::And(hn::Load(floats, u), hn::Load(floats, v)));
  });
  return hn::AllFalse(floats, is_defined(common_bits));
}

HWY_INLINE Group mixed_group(const Tile& tile, Land land, bool& has_huge_value) {
  const auto magnitude = [](Floats values) HWY_ATTR { return hn::BitCast(ints, hn::Abs(values)); };
  const Ints infinity = magnitude(hn::Set(floats, INFINITY));
  const Ints land_speed = hn::Set(ints, land == Land::also_zero ? 0 : -1);
  const Ints limit = magnitude(hn::Set(floats, huge));
  Group group;
  auto any_huge = hn::FirstN(ints, 0);
  for (int part = 0; part < phases; ++part) {
    auto any_sea = hn::FirstN(ints, 0);
    auto all_sea = hn::Not(any_sea);
    const auto note = [&](Ints speed, auto is_sea) HWY_ATTR {
      any_sea = hn::Or(any_sea, is_sea);
      all_sea = hn::And(all_sea, is_sea);
      any_huge = hn::Or(any_huge, hn::And(is_sea, hn::Gt(speed, limit)));
    };
    for (int row = 0; row < band_rows; ++row) {
      const Floats u = hn::Load(floats, tile.at(row, 0, part));
      const Floats v = hn::Load(floats, tile.at(row, 1, part));
      if (land == Land::marked) {
        note(magnitude(u), hn::RebindMask(ints, is_defined(u)));
        note(magnitude(v), hn::RebindMask(ints, is_defined(v)));
        continue;
      }
      const Ints speed = hn::Max(magnitude(u), magnitude(v));  // NaN is above infinity.
      const auto is_sea = hn::And(hn::Lt(speed, infinity), hn::Gt(speed, land_speed));
      note(speed, is_sea);
      hn::Store(undefined_unless(hn::RebindMask(floats, is_sea), u), floats, tile.at(row, 0, part));
      hn::Store(undefined_unless(hn::RebindMask(floats, is_sea), v), floats, tile.at(row, 1, part));
    }
    group.has_sea |= !hn::AllFalse(ints, any_sea);
    group.land |= bits_of(hn::RebindMask(floats, hn::Not(all_sea))) << part * vector_lanes;
  }
  has_huge_value |= !hn::AllFalse(ints, any_huge);
  return group;
}

// `least` keeps the bits of twice the least magnitude, less 1, which leaves out the zeros.
HWY_INLINE void deinterleave_tile(const Tile& tile, Words& least) {
#pragma GCC unroll 8
  for (int i = 0; i < 2 * band_rows; ++i) {
    Phases cells;
    load_deinterleaved(tile.at(i / 2, i % 2), cells);
#pragma GCC unroll 4
    for (int k = 0; k < phases; ++k) {
      const Words bits = hn::BitCast(words, cells[k]);
      least = hn::Min(least, bits + bits - hn::Set(words, 1));
      hn::Store(cells[k], floats, tile.at(i / 2, i % 2, k));
    }
  }
}

template <bool Deinterleaves>
HWY_INLINE Group mask_group(const Tile& tile, Land land, Words& least, bool& has_huge_value) {
  if (is_open_sea(tile, land)) {
    if (Deinterleaves) deinterleave_tile(tile, least);
    return {.has_sea = true};
  }
  if (is_all_undefined(tile)) return {.land = UINT32_MAX >> (32 - group_lanes)};
  const Group group = mixed_group(tile, land, has_huge_value);
  if (Deinterleaves && group.has_sea) deinterleave_tile(tile, least);
  return group;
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
