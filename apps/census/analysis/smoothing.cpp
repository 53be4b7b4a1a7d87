#include "census/analysis/smoothing.hpp"

#include <algorithm>
#include <array>

#include "census/kernel.hpp"
#include "census/simd.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "census/analysis/smoothing.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "census/analysis/phases_inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace census::HWY_NAMESPACE {
namespace {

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

// The neighbors of a group's first and last phase, of which one lane each lies in another group.
// The results of a group overwrite the western neighbors of the next, so this keeps those.
class Edges {
 public:
#if HWY_TARGET == HWY_AVX2
  // A shift across the halves of a vector needs a unit that adds, and a blend of two loads does
  // not.
  HWY_INLINE explicit Edges(float* seam) : seam_(seam) {}
  HWY_INLINE void finish() const {}
  HWY_INLINE void keep(int row, Floats last) {
    hn::Store(last, floats, seam_ + row * vector_lanes);
  }

  HWY_INLINE Floats west(int row, const float* group, Floats /*last*/) const {
    return {_mm256_blend_ps(_mm256_broadcast_ss(seam_ + (row + 1) * vector_lanes - 1),
                            _mm256_loadu_ps(group + group_lanes - vector_lanes - 1), 0xFE)};
  }
  static HWY_INLINE Floats east(const float* group, Floats /*first*/) {
    return {_mm256_blend_ps(_mm256_broadcast_ss(group + group_lanes), _mm256_loadu_ps(group + 1),
                            0x7F)};
  }

 private:
#else
  HWY_INLINE explicit Edges(float* seam) : seam_(seam) {
#pragma GCC unroll step_rows
    for (int row = 0; row < step_rows; ++row)
      kept_[row] = hn::Load(floats, seam + row * vector_lanes);
  }
  HWY_INLINE void finish() const {
#pragma GCC unroll step_rows
    for (int row = 0; row < step_rows; ++row)
      hn::Store(kept_[row], floats, seam_ + row * vector_lanes);
  }
  HWY_INLINE void keep(int row, Floats last) { kept_[row] = last; }

  HWY_INLINE Floats west(int row, const float* /*group*/, Floats last) const {
    return west_of(last, kept_[row]);
  }
  static HWY_INLINE Floats east(const float* group, Floats first) {
    return east_of(first, hn::Load(floats, group + group_lanes));
  }

 private:
  Registers<Floats, step_rows> kept_;
#endif
  float* seam_;
};

template <bool NearLand, Ending End>
HWY_INLINE void smooth_group(const StepRows& rows, std::int64_t i, Floats scale, Edges& edges) {
  Phases south;
  Phases center;
#pragma GCC unroll 4
  for (int k = 0; k < phases; ++k) {
    south[k] = hn::Load(floats, rows[0] + i + k * vector_lanes);
    center[k] = hn::Load(floats, rows[1] + i + k * vector_lanes);
  }
#pragma GCC unroll step_rows
  for (int row = 0; row < step_rows; ++row) {
    Floats west = edges.west(row, rows[row + 1] + i, center[phases - 1]);
    const Floats last_east = Edges::east(rows[row + 1] + i, center[0]);
    edges.keep(row, center[phases - 1]);
    Phases sums;
#pragma GCC unroll 4
    for (int k = 0; k < phases; ++k) {
      const Floats north = hn::Load(floats, rows[row + 2] + i + k * vector_lanes);
      const Floats east = k + 1 < phases ? center[(k + 1) % phases] : last_east;
      sums[k] = sum_around<NearLand, End>(center[k], west, east, south[k], north);
      if (End != Ending::none) sums[k] *= scale;
      if (End != Ending::scale_and_interleave)
        hn::Store(sums[k], floats, rows[row] + i + k * vector_lanes);
      west = south[k] = center[k];
      center[k] = north;
    }
    if (End == Ending::scale_and_interleave) store_interleaved(sums, rows[row] + i);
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
HWY_NOINLINE void smooth_strip(const Strip& strip, const LandMask* masks) {
  StepRows rows;
  Edges edges(strip.seam);
#pragma GCC unroll 16
  for (int row = 0; row < step_rows + 2; ++row) rows[row] = strip.rows[row];
  const std::uint32_t bands = strip.bands;
  const Floats scale = hn::Set(floats, strip.scale);
  const LandMask* const end = masks + strip.end_group;
  std::int64_t i = strip.offset + strip.first_group * group_lanes;
  for (const LandMask* mask = masks + strip.first_group; mask < end; ++mask, i += group_lanes) {
    if ((mask->sea & bands) == 0) {
#pragma GCC unroll step_rows
      for (int row = 0; row < step_rows; ++row) edges.keep(row, hn::Set(floats, undefined));
    } else if ((mask->land & bands) == 0) {
      smooth_group<false, End>(rows, i, scale, edges);
    } else {
      smooth_group<true, End>(rows, i, scale, edges);
    }
  }
  edges.finish();
}

// Long rows are cut into strips, so that a pass finds the results of the one before it in the
// nearest cache. It needs those of the group to its east, so it ends one group sooner. The first
// column is not valid after a pass, so it does not matter what the seam holds before the first
// strip.
void smooth_lines(const Lines& lines, const LandMask* masks, std::int64_t passes,
                  bool defers_divisions, float* seams) {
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
          smooth_strip<Ending::scale_and_interleave>(strip, masks);
        } else if (defers_divisions) {
          smooth_strip<Ending::none>(strip, masks);
        } else {
          smooth_strip<Ending::scale>(strip, masks);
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
                  bool defers_divisions, float* seams) {
  CENSUS_DISPATCH(smooth_lines)(lines, masks, passes, defers_divisions, seams);
}

}  // namespace census
#endif
