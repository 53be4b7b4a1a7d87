#include "census/analysis/smoothing.hpp"

#include <algorithm>
#include <array>
#include <bit>

#include "census/kernel.hpp"
#include "census/simd.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "census/analysis/smoothing.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "census/simd_inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace census::HWY_NAMESPACE {
namespace {

// A pass sums eight values and then divides by eight, so values below this never overflow.
constexpr float safe_from_overflow = 1e37F;

// What one group of columns holds in the rows of a band.
struct Group {
  bool has_sea = false;
  bool has_huge_value = false;
  std::uint32_t land = 0;  // a bit for each column that has any
};

// The greatest or least magnitudes in a group, as integers. Those are in order, with NaN above
// infinity.
template <bool Greatest>
HWY_INLINE auto extreme_magnitudes(const Lines& lines, std::int64_t first) {
  const auto pick = [](auto a, auto b)
                        HWY_ATTR { return Greatest ? hn::Max(a, b) : hn::Min(a, b); };
  auto extreme = hn::Set(ints, Greatest ? 0 : INT32_MAX);
  for (std::int64_t i = first; i < first + lanes; i += vector_lanes) {
    for (int row = 0; row < band_rows; ++row) {
      const auto u = hn::BitCast(ints, hn::Abs(hn::Load(floats, lines.u[row] + i)));
      const auto v =
          hn::BitCast(ints, hn::Abs(hn::Load(floats, lines.u[row] + lines.v_offset + i)));
      extreme = pick(extreme, pick(u, v));
    }
  }
  return extreme;
}

// Most groups are open sea, or land that is undefined already. That takes few comparisons to see.
HWY_INLINE bool is_open_sea(const Lines& lines, std::int64_t first, Land land) {
  const auto limit = hn::Set(ints, std::bit_cast<std::int32_t>(safe_from_overflow));
  return hn::AllFalse(ints, hn::Gt(extreme_magnitudes<true>(lines, first), limit)) &&
         (land != Land::also_zero ||
          hn::AllFalse(ints, hn::Eq(extreme_magnitudes<false>(lines, first), hn::Zero(ints))));
}

HWY_INLINE bool is_all_undefined(const Lines& lines, std::int64_t first) {
  const auto infinity = hn::Set(ints, std::bit_cast<std::int32_t>(INFINITY));
  return hn::AllTrue(ints, hn::Gt(extreme_magnitudes<false>(lines, first), infinity));
}

HWY_INLINE Group mixed_group(const Lines& lines, std::int64_t first, Land land) {
  const Floats infinity = hn::Set(floats, INFINITY);
  const Floats limit = hn::Set(floats, safe_from_overflow);
  const Floats land_speed = hn::Set(floats, land == Land::also_zero ? 0 : undefined);
  Group group;
  for (int lane = 0; lane < lanes; lane += vector_lanes) {
    Mask any_sea = hn::FirstN(floats, 0);
    Mask any_huge = any_sea;
    Mask all_sea = hn::Not(any_sea);
    for (int row = 0; row < band_rows; ++row) {
      float* const u_cells = lines.u[row] + first + lane;
      float* const v_cells = u_cells + lines.v_offset;
      Floats u = hn::Load(floats, u_cells);
      Floats v = hn::Load(floats, v_cells);
      if (land != Land::marked) {
        const Mask is_finite = hn::And(hn::Lt(hn::Abs(u), infinity), hn::Lt(hn::Abs(v), infinity));
        const Mask is_sea = hn::AndNot(hn::Eq(hn::Abs(u) + hn::Abs(v), land_speed), is_finite);
        u = undefined_unless(is_sea, u);
        v = undefined_unless(is_sea, v);
        hn::Store(u, floats, u_cells);
        hn::Store(v, floats, v_cells);
      }
      any_sea = hn::Or(any_sea, hn::Or(is_defined(u), is_defined(v)));
      all_sea = hn::And(all_sea, hn::And(is_defined(u), is_defined(v)));
      any_huge = hn::Or(any_huge, hn::Or(hn::Gt(hn::Abs(u), limit), hn::Gt(hn::Abs(v), limit)));
    }
    group.has_sea |= !hn::AllFalse(floats, any_sea);
    group.has_huge_value |= !hn::AllFalse(floats, any_huge);
    group.land |= bits_of(hn::Not(all_sea)) << lane;
  }
  return group;
}

HWY_INLINE Group mask_group(const Lines& lines, std::int64_t first, Land land) {
  if (is_open_sea(lines, first, land)) return {.has_sea = true};
  const std::int64_t begin = std::max<std::int64_t>(lines.first_column - first, 0);
  const std::int64_t end = std::min(lines.end_column - first, lanes);
  if (begin >= end) return {};
  Group group = is_all_undefined(lines, first) ? Group{.land = (1 << lanes) - 1}
                                               : mixed_group(lines, first, land);
  group.land &= (1U << end) - (1U << begin);
  return group;
}

BandSummary mask_land(const Lines& given, Land land, LandMask* masks) {
  // These are local copies. The compiler must assume that a store may change the arguments, but it
  // can keep these in registers.
  std::array<float*, band_rows> rows{};
  std::copy_n(given.u, band_rows, rows.begin());
  const Lines lines{rows.data(), given.v_offset, given.groups, given.first_column,
                    given.end_column};
  Group west = mask_group(lines, -lanes, land);
  Group own = mask_group(lines, 0, land);
  BandSummary band{.has_huge_value = west.has_huge_value || own.has_huge_value};
  for (std::int64_t index = 0; index < lines.groups; ++index) {
    const Group east = mask_group(lines, (index + 1) * lanes, land);
    const bool is_near_land = (own.land | west.land >> (lanes - 1) | (east.land & 1)) != 0;
    masks[index] = {masks[index].sea << 1 | std::uint32_t{own.has_sea},
                    masks[index].land << 1 | std::uint32_t{is_near_land}};
    band.has_sea |= own.has_sea;
    band.has_huge_value |= east.has_huge_value;
    west = own;
    own = east;
  }
  return band;
}

template <bool NearLand>
HWY_INLINE Floats smoothed(Floats c, Floats w, Floats e, Floats s, Floats n) {
  const Floats four = hn::Set(floats, 4);
  const Floats eighth = hn::Set(floats, 0.125F);
  if constexpr (NearLand) {
    const Floats around =
        (defined_or(w, c) + defined_or(e, c)) + (defined_or(s, c) + defined_or(n, c));
    return (around + four * c) * eighth;
  }
  // The product is exact unless it overflows, so fusing it with the sum changes no bit.
  return hn::MulAdd(four, c, (w + e) + (s + n)) * eighth;
}

using StepRows = std::array<float*, step_rows + 2>;
using Column = std::array<Floats, step_rows>;

// The results of a column overwrite the western neighbors of the next, so `before` keeps those.
template <bool NearLand>
HWY_INLINE void smooth_group(const StepRows& rows, std::int64_t first, Column& before) {
#pragma GCC unroll 2
  for (std::int64_t i = first; i < first + lanes; i += vector_lanes) {
    Floats south = hn::Load(floats, rows[0] + i);
    Floats center = hn::Load(floats, rows[1] + i);
#pragma GCC unroll step_rows
    for (int row = 0; row < step_rows; ++row) {
      const Floats north = hn::Load(floats, rows[row + 2] + i);
      const Floats west = west_of(center, before[row]);
      const Floats east = east_of(center, rows[row + 1] + i);
      hn::Store(smoothed<NearLand>(center, west, east, south, north), floats, rows[row] + i);
      before[row] = center;
      south = center;
      center = north;
    }
  }
}

// One pass over the columns from `first` to `end` of one component. `seam` takes the cells at the
// end of one strip to the next.
HWY_NOINLINE void smooth_strip(float* const* given_rows, std::int64_t offset, const LandMask* masks,
                               std::uint32_t bands, std::int64_t first, std::int64_t end,
                               float* seam, PrefetchQueue::Cursor& queue) {
  StepRows rows;
  Column before{};  // Without the braces, GCC cannot compile this for NEON.
#pragma GCC unroll 16
  for (int row = 0; row < step_rows + 2; ++row) rows[row] = given_rows[row];
#pragma GCC unroll step_rows
  for (int row = 0; row < step_rows; ++row) {
    before[row] = hn::Load(
        floats, first == 0 ? rows[row + 1] + offset - vector_lanes : seam + row * vector_lanes);
  }
  PrefetchQueue::Cursor ahead{queue.next, queue.end};
  const LandMask* mask = masks + first / lanes;
  for (std::int64_t i = offset + first; i < offset + end; i += lanes, ++mask) {
    ahead.take();
    if ((mask->sea & bands) == 0) {
#pragma GCC unroll step_rows
      for (int row = 0; row < step_rows; ++row) before[row] = hn::Set(floats, undefined);
    } else if ((mask->land & bands) == 0) {
      smooth_group<false>(rows, i, before);
    } else {
      smooth_group<true>(rows, i, before);
    }
  }
  queue.next = ahead.next;
#pragma GCC unroll step_rows
  for (int row = 0; row < step_rows; ++row)
    hn::Store(before[row], floats, seam + row * vector_lanes);
}

// Long rows are cut into strips, so that a pass finds the results of the one before it in the
// nearest cache. It needs those of the group to its east, so it ends one group sooner.
void smooth_lines(const Lines& lines, const LandMask* masks, std::int64_t passes, float* seams,
                  PrefetchQueue::Cursor& ahead) {
  constexpr std::int64_t strip_groups = 32;
  const std::int64_t strips = divide_up(lines.groups, strip_groups);
  const std::int64_t width = divide_up(lines.groups, strips);
  const auto edge = [&](std::int64_t strip, std::int64_t pass) {
    return lanes * (strip == strips
                        ? lines.groups
                        : std::clamp<std::int64_t>(strip * width - pass, 0, lines.groups));
  };
  for (const std::int64_t offset : {std::int64_t{0}, lines.v_offset}) {
    for (std::int64_t strip = 0; strip < strips; ++strip) {
      for (std::int64_t pass = 0; pass < passes; ++pass) {
        smooth_strip(lines.u - 2 * pass, offset, masks, bands_of(pass, pass + step_rows + 1),
                     edge(strip, pass), edge(strip + 1, pass), seams + pass * step_rows * lanes,
                     ahead);
      }
    }
  }
}

}  // namespace
}  // namespace census::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace census {

BandSummary mask_land(const Lines& lines, Land land, LandMask* masks) {
  return CENSUS_DISPATCH(mask_land)(lines, land, masks);
}

void smooth_lines(const Lines& lines, const LandMask* masks, std::int64_t passes, float* seams,
                  PrefetchQueue::Cursor& ahead) {
  CENSUS_DISPATCH(smooth_lines)(lines, masks, passes, seams, ahead);
}

}  // namespace census
#endif
