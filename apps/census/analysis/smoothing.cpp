#include "census/analysis/smoothing.hpp"

#include <algorithm>
#include <array>
#include <bit>
#include <optional>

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

// What one group of columns holds in the rows of a step.
struct Group {
  bool has_sea = false;
  bool has_huge_value = false;
  std::uint32_t land = 0;  // a bit for each column that has any
};

// Most groups are open sea, or land that is undefined already. That takes few comparisons to see,
// since as integers the magnitudes of floats are in order, with NaN above infinity.
HWY_INLINE std::optional<Group> plain_group(const Lines& lines, std::int64_t first, Land land) {
  auto highest = hn::Zero(ints);
  auto lowest = hn::Set(ints, INT32_MAX);
  for (std::int64_t i = first; i < first + lanes; i += vector_lanes) {
    for (int row = 0; row < step_rows; ++row) {
      const auto u = hn::BitCast(ints, hn::Abs(hn::Load(floats, lines.u[row] + i)));
      const auto v =
          hn::BitCast(ints, hn::Abs(hn::Load(floats, lines.u[row] + lines.v_offset + i)));
      highest = hn::Max(highest, hn::Max(u, v));
      lowest = hn::Min(lowest, hn::Min(u, v));
    }
  }
  if (hn::AllFalse(
          ints, hn::Gt(highest, hn::Set(ints, std::bit_cast<std::int32_t>(safe_from_overflow))))) {
    const bool may_be_land =
        land == Land::also_zero && !hn::AllFalse(ints, hn::Eq(lowest, hn::Zero(ints)));
    return may_be_land ? std::nullopt : std::optional(Group{.has_sea = true});
  }
  const bool is_all_undefined =
      hn::AllTrue(ints, hn::Gt(lowest, hn::Set(ints, std::bit_cast<std::int32_t>(INFINITY))));
  return is_all_undefined ? std::optional(Group{.land = (1 << lanes) - 1}) : std::nullopt;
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
    for (int row = 0; row < step_rows; ++row) {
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
  const std::int64_t begin = std::max<std::int64_t>(lines.first_column - first, 0);
  const std::int64_t end = std::min(lines.end_column - first, lanes);
  if (begin >= end) return {};
  const std::optional<Group> plain = plain_group(lines, first, land);
  Group group = plain ? *plain : mixed_group(lines, first, land);
  group.land &= (1U << end) - (1U << begin);
  return group;
}

bool mask_land(const Lines& given, Land land, LandMask* mask) {
  // These are local copies. The compiler must assume that a store may change the arguments, but it
  // can keep these in registers.
  std::array<float*, step_rows> rows{};
  std::copy_n(given.u, step_rows, rows.begin());
  const Lines lines{rows.data(), given.v_offset, given.groups, given.first_column,
                    given.end_column};
  const auto mark = [mask](std::uint64_t LandMask::*what, std::int64_t group, bool is_so) {
    mask[group / 64].*what |= static_cast<std::uint64_t>(is_so) << group % 64;
  };
  Group west = mask_group(lines, -lanes, land);
  Group own = mask_group(lines, 0, land);
  bool has_huge_value = west.has_huge_value || own.has_huge_value;
  for (std::int64_t index = 0; index < lines.groups; ++index) {
    const Group east = mask_group(lines, (index + 1) * lanes, land);
    mark(&LandMask::sea, index, own.has_sea);
    mark(&LandMask::land, index, (own.land | west.land >> (lanes - 1) | (east.land & 1)) != 0);
    has_huge_value |= east.has_huge_value;
    west = own;
    own = east;
  }
  return has_huge_value;
}

// Smooths one component from west to east, a column of vectors at a time. A column's results
// overwrite the western neighbors of the next column, so they wait in registers until that has been
// read. The first ones to be stored rewrite the padding as it is.
class Pass {
 public:
  HWY_INLINE Pass(float* const* rows, std::int64_t offset) {
    for (int row = 0; row < step_rows + 2; ++row) rows_[row] = rows[row] + offset;
    for (int row = 0; row < step_rows; ++row) waiting_[row] = hn::Load(floats, rows_[row] - lanes);
  }

  template <bool NearLand>
  HWY_INLINE void smooth(std::int64_t first, std::int64_t end, PrefetchQueue::Cursor& ahead) {
    for (std::int64_t i = first; i < end; i += vector_lanes) {
      if (vector_lanes == lanes || i % lanes == 0) ahead.take();
      Floats south = hn::Load(floats, rows_[0] + i);
      Floats center = hn::Load(floats, rows_[1] + i);
#pragma GCC unroll step_rows
      for (int row = 0; row < step_rows; ++row) {
        const Floats north = hn::Load(floats, rows_[row + 2] + i);
        const Floats west = hn::LoadU(floats, rows_[row + 1] + i - 1);
        const Floats east = hn::LoadU(floats, rows_[row + 1] + i + 1);
        hn::Store(waiting_[row], floats, rows_[row] + waiting_at_);
        waiting_[row] = smoothed<NearLand>(center, west, east, south, north);
        south = center;
        center = north;
      }
      waiting_at_ = i;
    }
  }

  HWY_INLINE void finish() {
    for (int row = 0; row < step_rows; ++row)
      hn::Store(waiting_[row], floats, rows_[row] + waiting_at_);
  }

 private:
  template <bool NearLand>
  HWY_INLINE static Floats smoothed(Floats c, Floats w, Floats e, Floats s, Floats n) {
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

  std::array<float*, step_rows + 2> rows_;
  std::array<Floats, step_rows> waiting_;
  std::int64_t waiting_at_ = -lanes;
};

HWY_NOINLINE void smooth_component(float* const* rows, std::int64_t offset,
                                   std::span<const Stretch> stretches,
                                   PrefetchQueue::Cursor& queue) {
  Pass pass(rows, offset);
  PrefetchQueue::Cursor ahead{queue.next, queue.end};
  for (const auto [first, end, is_near_land] : stretches) {
    is_near_land ? pass.smooth<true>(first, end, ahead) : pass.smooth<false>(first, end, ahead);
  }
  pass.finish();
  queue.next = ahead.next;
}

void smooth_lines(const Lines& lines, std::span<const Stretch> stretches,
                  PrefetchQueue::Cursor& ahead) {
  smooth_component(lines.u, 0, stretches, ahead);
  smooth_component(lines.u, lines.v_offset, stretches, ahead);
}

}  // namespace
}  // namespace census::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace census {

bool mask_land(const Lines& lines, Land land, LandMask* mask) {
  return CENSUS_DISPATCH(mask_land)(lines, land, mask);
}

void smooth_lines(const Lines& lines, std::span<const Stretch> stretches,
                  PrefetchQueue::Cursor& ahead) {
  CENSUS_DISPATCH(smooth_lines)(lines, stretches, ahead);
}

}  // namespace census
#endif
