#include "census/analysis/stencils.hpp"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>

#include "census/kernel.hpp"
#include "census/simd.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "census/analysis/stencils.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "census/gradient_inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace census::HWY_NAMESPACE {
namespace {

HWY_INLINE Floats along(Rows rows, std::int64_t i) {
  const Floats center = hn::Load(floats, rows.center + i);
  return east_of(center, rows.center + i) - west_of(center, rows.center + i);
}

HWY_INLINE Floats across(Rows rows, std::int64_t i) {
  return hn::Load(floats, rows.north + i) - hn::Load(floats, rows.south + i);
}

// Which cells of the sea have a W, when `count` cells of the row are left.
HWY_INLINE Mask has_w(Rectilinear /*grid*/, Floats /*w*/, std::int64_t /*count*/, Mask is_sea) {
  return is_sea;
}
HWY_INLINE Mask has_w(Curvilinear /*grid*/, Floats w, std::int64_t count, Mask is_sea) {
  const Mask is_inside = hn::FirstN(floats, std::clamp<std::int64_t>(count, 0, lanes));
  return hn::And(hn::And(is_sea, is_inside), hn::Lt(hn::Abs(w), hn::Set(floats, INFINITY)));
}

// The groups of a piece of a row that have sea. Their W is in RowOutput::w.
struct SeaGroups {
  static constexpr std::int64_t most = 64;

  alignas(64) std::array<float, most * lanes> vorticity;
  std::array<std::uint16_t, most> candidates;
  std::int64_t count = 0;
};

// Computes W and the vorticity of one group, and returns the bits of its candidates.
template <class Grid>
HWY_INLINE std::uint32_t scan_group(Rows u, Rows v, Grid grid, std::int64_t first, std::int64_t end,
                                    float ceiling, float* ws, float* vorticities) {
  std::uint32_t bits = 0;
  for (int lane = 0; lane < lanes; lane += vector_lanes) {
    const std::int64_t i = first + lane;
    const Mask is_sea = is_defined(hn::Load(floats, u.center + i));
    const Gradient du = grid.gradient(along(u, i), across(u, i), i);
    const Gradient dv = grid.gradient(along(v, i), across(v, i), i);
    const Floats normal_strain = du.x - dv.y;
    const Floats shear_strain = dv.x + du.y;
    const Floats vorticity = dv.x - du.y;
    Floats w =
        (normal_strain * normal_strain + shear_strain * shear_strain) - vorticity * vorticity;
    w = undefined_unless(has_w(grid, w, end - i, is_sea), w);
    hn::Store(w, floats, ws + lane);
    hn::Store(vorticity, floats, vorticities + lane);
    bits |= bits_of(hn::Lt(w, hn::Set(floats, ceiling))) << lane;
  }
  return bits;
}

// This is a loop of its own, which is quicker than one long chain from the loads to the stores.
HWY_INLINE void keep_candidates(const SeaGroups& sea, RowOutput& out) {
  std::int64_t kept = 0;
  for (std::int64_t group = 0; group < sea.count; ++group) {
    for (int lane = 0; lane < lanes; lane += vector_lanes) {
      const std::int64_t i = group * lanes + lane;
      const std::uint32_t bits = sea.candidates[group] >> lane & ((1U << vector_lanes) - 1);
      const Compressor compress(bits);
      const Floats w = compress(hn::Load(floats, out.w + i));
      const Floats vorticity = compress(hn::Load(floats, &sea.vorticity[i]));
      hn::StoreU(w, floats, out.candidate_w + kept);
      hn::StoreU(vorticity, floats, out.candidate_vorticity + kept);
      kept += std::popcount(bits);
    }
  }
  out = {out.w + sea.count * lanes, out.mask, out.candidate_w + kept,
         out.candidate_vorticity + kept};
}

template <class Grid>
HWY_INLINE void scan_row(Rows u, Rows v, Grid grid, std::int64_t count, float ceiling,
                         RowOutput& output) {
  RowOutput out = output;
  for (std::int64_t first = 0; first < count;) {
    SeaGroups sea;
    std::int64_t groups = 0;
    for (const std::int64_t end = std::min(count, first + SeaGroups::most * lanes); first < end;
         first += lanes) {
      Mask any_sea = hn::FirstN(floats, 0);
      for (int lane = 0; lane < lanes; lane += vector_lanes)
        any_sea = hn::Or(any_sea, is_defined(hn::Load(floats, u.center + first + lane)));
      if (hn::AllFalse(floats, any_sea)) {
        *out.mask++ = 0;
        continue;
      }
      *out.mask++ = sea.candidates[groups] =
          scan_group(u, v, grid, first, count, ceiling, out.w + groups * lanes,
                     &sea.vorticity[groups * lanes]);
      ++groups;
    }
    sea.count = groups;
    keep_candidates(sea, out);
  }
  output = out;
}

void rectilinear_row(const Rows& u, const Rows& v, const RowMetric& metric, std::int64_t count,
                     float ceiling, RowOutput& out) {
  scan_row(u, v, Rectilinear{metric}, count, ceiling, out);
}

void curvilinear_row(const Rows& u, const Rows& v, const bw::CurvilinearGrid::Metrics& metrics,
                     std::int64_t count, float ceiling, RowOutput& out) {
  scan_row(u, v, Curvilinear{metrics.gradient}, count, ceiling, out);
}

constexpr hn::CappedTag<double, lanes> doubles;
constexpr int double_lanes = hn::MaxLanes(doubles);
using Doubles = hn::Vec<decltype(doubles)>;
using LaneSums = std::array<Doubles, lanes / double_lanes>;

HWY_INLINE double total_of(const LaneSums& sums) {
  std::array<double, lanes> values;
  for (std::size_t k = 0; k < sums.size(); ++k) {
    hn::StoreU(sums[k], doubles, &values[k * double_lanes]);
  }
#pragma GCC unroll 4
  for (int half = lanes / 2; half > 0; half /= 2) {
    for (int lane = 0; lane < half; ++lane) values[lane] += values[lane + half];
  }
  return values[0];
}

// The sums are of deviations from `origin`, which is near the mean, so that they do not cancel.
// Each of `lanes` columns has sums of its own, so that the order of additions is the same at every
// width of vector.
Moments moments_around(float origin, const float* w, std::int64_t count) {
  constexpr hn::Rebind<float, decltype(doubles)> narrow;
  LaneSums sums{};
  for (Doubles& sum : sums) sum = hn::Zero(doubles);  // On NEON, braces leave a vector unset.
  LaneSums squares = sums;
  std::int64_t defined = 0;
  for (std::int64_t first = 0; first < count; first += lanes) {
#pragma GCC unroll 16
    for (std::size_t k = 0; k < sums.size(); ++k) {
      const Doubles value = hn::PromoteTo(doubles, hn::LoadU(narrow, w + first + k * double_lanes));
      const auto has_value = hn::Eq(value, value);
      const Doubles deviation = hn::IfThenElseZero(has_value, value - hn::Set(doubles, origin));
      defined += hn::CountTrue(doubles, has_value);
      sums[k] += deviation;
      squares[k] += deviation * deviation;
    }
  }
  if (defined == 0) return {};
  const double sum = total_of(sums);
  const double mean = sum / static_cast<double>(defined);
  const double spread = total_of(squares) - sum * mean;
  return {static_cast<double>(defined), origin + mean, spread < 0 ? 0 : spread};
}

}  // namespace
}  // namespace census::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace census {

void okubo_weiss_row(const Rows& u, const Rows& v, const RowMetric& metric, std::int64_t count,
                     float ceiling, RowOutput& out) {
  CENSUS_DISPATCH(rectilinear_row)(u, v, metric, count, ceiling, out);
}

void okubo_weiss_row(const Rows& u, const Rows& v, const bw::CurvilinearGrid::Metrics& metrics,
                     std::int64_t count, float ceiling, RowOutput& out) {
  CENSUS_DISPATCH(curvilinear_row)(u, v, metrics, count, ceiling, out);
}

void add_moments(const float* w, std::int64_t count, Moments& moments) {
  auto origin = static_cast<float>(moments.mean);
  if (moments.count == 0) {
    const float* first = std::find_if(w, w + count, [](float value) { return !std::isnan(value); });
    if (first == w + count) return;
    origin = *first;
  }
  moments.add(CENSUS_DISPATCH(moments_around)(origin, w, count));
}

}  // namespace census
#endif
