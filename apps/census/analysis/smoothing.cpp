#include "census/analysis/smoothing.hpp"

#include <algorithm>
#include <array>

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

constexpr int group_lanes = 2 * vector_lanes;

// What a pass does with its sums.
enum class Ending : std::uint8_t { none, scale, scale_and_interleave };

template <bool NearLand, Ending End>
HWY_INLINE Floats sum_around(Floats c, Floats w, Floats e, Floats s, Floats n) {
  const Floats four = hn::Set(floats, 4);
  if constexpr (NearLand) {
    const Floats around =
        (defined_or(w, c) + defined_or(e, c)) + (defined_or(s, c) + defined_or(n, c));
    return End == Ending::none ? hn::MulAdd(four, c, around) : around + four * c;
  }
  // The products are exact unless they overflow, so fusing them with the sums changes no bit.
  return hn::MulAdd(four, c, (w + e) + (s + n));
}

using StepRows = std::array<float*, step_rows + 2>;
using Column = Registers<Floats, step_rows>;

HWY_INLINE Pair<Floats> load_group(const float* at) {
  return {hn::Load(floats, at), hn::Load(floats, at + vector_lanes)};
}

// The results of a group overwrite the western neighbors of the next, so `before` keeps those.
template <bool NearLand, Ending End>
HWY_INLINE void smooth_group(const StepRows& rows, std::int64_t i, Floats scale, Column& before) {
  Pair<Floats> south = load_group(rows[0] + i);
  Pair<Floats> center = load_group(rows[1] + i);
#pragma GCC unroll step_rows
  for (int row = 0; row < step_rows; ++row) {
    const Pair<Floats> north = load_group(rows[row + 2] + i);
    const Floats west = west_of(center.second, before[row]);
    const Floats east = east_of(center.first, hn::Load(floats, rows[row + 1] + i + group_lanes));
    Floats even =
        sum_around<NearLand, End>(center.first, west, center.second, south.first, north.first);
    Floats odd =
        sum_around<NearLand, End>(center.second, center.first, east, south.second, north.second);
    if constexpr (End != Ending::none) {
      even *= scale;
      odd *= scale;
    }
    if constexpr (End == Ending::scale_and_interleave) {
      store_interleaved(even, odd, rows[row] + i);
    } else {
      hn::Store(even, floats, rows[row] + i);
      hn::Store(odd, floats, rows[row] + i + vector_lanes);
    }
    before[row] = center.second;
    south = center;
    center = north;
  }
}

// One pass over some groups of one component.
struct Strip {
  float* const* rows;
  std::int64_t offset;  // of the component
  std::int64_t first_group;
  std::int64_t end_group;
  std::uint32_t bands;
  float scale;
  float* seam;  // takes the cells at the end of one strip to the next
};

template <Ending End>
HWY_NOINLINE void smooth_strip(const Strip& strip, const LandMask* masks,
                               PrefetchQueue::Cursor& queue) {
  StepRows rows;
  Column before;
#pragma GCC unroll 16
  for (int row = 0; row < step_rows + 2; ++row) rows[row] = strip.rows[row];
#pragma GCC unroll step_rows
  for (int row = 0; row < step_rows; ++row)
    before[row] = hn::Load(floats, strip.seam + row * vector_lanes);
  PrefetchQueue::Cursor ahead{queue.next, queue.end, queue.rate};
  const std::uint32_t bands = strip.bands;
  const Floats scale = hn::Set(floats, strip.scale);
  const LandMask* const end = masks + strip.end_group;
  std::int64_t i = strip.offset + strip.first_group * group_lanes;
  for (const LandMask* mask = masks + strip.first_group; mask < end; ++mask, i += group_lanes) {
    ahead.take();
    if ((mask->sea & bands) == 0) {
#pragma GCC unroll step_rows
      for (int row = 0; row < step_rows; ++row) before[row] = hn::Set(floats, undefined);
    } else if ((mask->land & bands) == 0) {
      smooth_group<false, End>(rows, i, scale, before);
    } else {
      smooth_group<true, End>(rows, i, scale, before);
    }
  }
  queue.next = ahead.next;
  float* const seam = strip.seam;
#pragma GCC unroll step_rows
  for (int row = 0; row < step_rows; ++row)
    hn::Store(before[row], floats, seam + row * vector_lanes);
}

// Long rows are cut into strips, so that a pass finds the results of the one before it in the
// nearest cache. It needs those of the group to its east, so it ends one group sooner. The first
// column is not valid after a pass, so it does not matter what the seam holds before the first
// strip.
void smooth_lines(const Lines& lines, const LandMask* masks, std::int64_t passes,
                  bool defers_divisions, float* seams, PrefetchQueue::Cursor& ahead) {
  constexpr std::int64_t strip_groups = 512 / group_lanes;
  const std::int64_t strips = divide_up(lines.groups, strip_groups);
  const std::int64_t width = divide_up(lines.groups, strips);
  const auto edge = [&](std::int64_t strip, std::int64_t pass) {
    return strip == strips ? lines.groups
                           : std::clamp<std::int64_t>(strip * width - pass, 0, lines.groups);
  };
  const float scale = 1 / static_cast<float>(1LL << 3 * (defers_divisions ? lines.passes : 1));
  for (const std::int64_t offset : {std::int64_t{0}, lines.v_offset}) {
    for (std::int64_t index = 0; index < strips; ++index) {
      for (std::int64_t pass = 0; pass < passes; ++pass) {
        const Strip strip{lines.u - 2 * pass,
                          offset,
                          edge(index, pass),
                          edge(index + 1, pass),
                          bands_of(pass, pass + step_rows + 1),
                          scale,
                          seams + pass * step_rows * lanes};
        if (pass + 1 == lines.passes) {
          smooth_strip<Ending::scale_and_interleave>(strip, masks, ahead);
        } else if (defers_divisions) {
          smooth_strip<Ending::none>(strip, masks, ahead);
        } else {
          smooth_strip<Ending::scale>(strip, masks, ahead);
        }
      }
    }
  }
}

}  // namespace
}  // namespace census::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace census {

void smooth_lines(const Lines& lines, const LandMask* masks, std::int64_t passes,
                  bool defers_divisions, float* seams, PrefetchQueue::Cursor& ahead) {
  CENSUS_DISPATCH(smooth_lines)(lines, masks, passes, defers_divisions, seams, ahead);
}

}  // namespace census
#endif
