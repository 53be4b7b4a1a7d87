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

// Gives the differences of one component for one vector after another.
class Differences {
 public:
  HWY_INLINE explicit Differences(Rows rows)
      : rows_(rows),
        center_(hn::Load(floats, rows.center - vector_lanes)),
        after_(hn::Load(floats, rows.center)) {}

  HWY_INLINE Floats move_to(std::int64_t i) {
    before_ = center_;
    center_ = after_;
    after_ = hn::Load(floats, rows_.center + i + vector_lanes);
    return center_;
  }

  // An unaligned vector of AVX-512 always spans two cache lines, which costs more than a shift.
  HWY_INLINE Floats along([[maybe_unused]] std::int64_t i) const {
#if HWY_TARGET == HWY_AVX3
    return east_of(center_, after_) - west_of(center_, before_);
#else
    return hn::LoadU(floats, rows_.center + i + 1) - hn::LoadU(floats, rows_.center + i - 1);
#endif
  }

  HWY_INLINE Floats across(std::int64_t i) const {
    return hn::Load(floats, rows_.north + i) - hn::Load(floats, rows_.south + i);
  }

 private:
  Rows rows_;
  Floats before_{};
  Floats center_;
  Floats after_;
};

// Which cells of the sea have a W, when `count` cells of the row are left.
HWY_INLINE Mask has_w(Rectilinear /*grid*/, Floats /*w*/, std::int64_t /*count*/, Mask is_sea) {
  return is_sea;
}
HWY_INLINE Mask has_w(Curvilinear /*grid*/, Floats w, std::int64_t count, Mask is_sea) {
  const Mask is_inside = hn::FirstN(floats, std::clamp<std::int64_t>(count, 0, lanes));
  return hn::And(hn::And(is_sea, is_inside), hn::Lt(hn::Abs(w), hn::Set(floats, INFINITY)));
}

// Stores W and the vorticity of a row.
template <class Grid>
HWY_INLINE void compute_row(Differences u, Differences v, Grid grid, std::int64_t count, float* ws,
                            float* vorticities) {
  for (std::int64_t i = 0, end = round_up(count, lanes); i < end; i += vector_lanes) {
    const Mask is_sea = is_defined(u.move_to(i));
    v.move_to(i);
    if (HWY_UNLIKELY(hn::AllFalse(floats, is_sea))) {
      hn::Store(hn::Set(floats, undefined), floats, ws + i);
      continue;
    }
    const Gradient du = grid.gradient(u.along(i), u.across(i), i);
    const Gradient dv = grid.gradient(v.along(i), v.across(i), i);
    const Floats normal_strain = du.x - dv.y;
    const Floats shear_strain = dv.x + du.y;
    const Floats vorticity = dv.x - du.y;
    const Floats w =
        (normal_strain * normal_strain + shear_strain * shear_strain) - vorticity * vorticity;
    hn::Store(undefined_unless(has_w(grid, w, count - i, is_sea), w), floats, ws + i);
    hn::Store(vorticity, floats, vorticities + i);
  }
}

// These are loops of their own, which is quicker than one long chain from the loads to the stores.
// Half of the groups have no candidate, and so need not be compressed.
HWY_INLINE void keep_candidates(const float* ws, const float* vorticities, std::int64_t count,
                                float ceiling, CandidateCursor& candidates) {
  const CandidateCursor out = candidates;
  CandidateGroup* end = out.group;
  for (std::int64_t first = 0; first < count; first += lanes) {
    std::uint32_t bits = 0;
#pragma GCC unroll 4
    for (int lane = 0; lane < lanes; lane += vector_lanes)
      bits |= bits_of(hn::Lt(hn::Load(floats, ws + first + lane), hn::Set(floats, ceiling)))
              << lane;
    *end = {static_cast<std::uint32_t>(out.row_place + first), bits};
    end += bits != 0 ? 1 : 0;
  }
  constexpr std::int64_t values_ahead = 256;
  float* w = out.w;
  float* vorticity = out.vorticity;
  __builtin_prefetch(end + values_ahead / 8, 1);
  __builtin_prefetch(end + values_ahead / 8 + 8, 1);
  for (const CandidateGroup group : std::span(out.group, end)) {
    __builtin_prefetch(w + values_ahead, 1);
    __builtin_prefetch(vorticity + values_ahead, 1);
#pragma GCC unroll 4
    for (int lane = 0; lane < lanes; lane += vector_lanes) {
      const std::size_t i = group.place - out.row_place + lane;
      const std::uint32_t bits = group.bits >> lane & ((1U << vector_lanes) - 1);
      const Compressor compress(bits);
      const Pair<Floats> kept{compress(hn::Load(floats, ws + i)),
                              compress(hn::Load(floats, vorticities + i))};
      hn::StoreU(kept.first, floats, w);
      hn::StoreU(kept.second, floats, vorticity);
      w += std::popcount(bits);
      vorticity += std::popcount(bits);
    }
  }
  candidates = {out.row_place, end, w, vorticity};
}

template <class Grid>
HWY_INLINE void scan_row(const Rows& u, const Rows& v, Grid grid, std::int64_t count, float ceiling,
                         PendingW& pending, CandidateCursor& candidates) {
  float* const ws = pending.values + pending.count;
  compute_row(Differences(u), Differences(v), grid, count, ws, pending.vorticity);
  keep_candidates(ws, pending.vorticity, count, ceiling, candidates);
  pending.count += round_up(count, lanes);
}

void rectilinear_row(const Rows& u, const Rows& v, const RowMetric& metric, std::int64_t count,
                     float ceiling, PendingW& pending, CandidateCursor& candidates) {
  scan_row(u, v, Rectilinear{metric}, count, ceiling, pending, candidates);
}

void curvilinear_row(const Rows& u, const Rows& v, const bw::CurvilinearGrid::Metrics& metrics,
                     std::int64_t count, float ceiling, PendingW& pending,
                     CandidateCursor& candidates) {
  scan_row(u, v, Curvilinear{metrics.gradient}, count, ceiling, pending, candidates);
}

// This many values in turn have sums of their own, so that the order of additions is the same at
// every width of vector.
constexpr int sum_lanes = 2 * lanes;
using LaneSums = std::array<Doubles, sum_lanes / double_lanes>;

HWY_INLINE double total_of(const LaneSums& sums) {
  std::array<double, sum_lanes> values;
  for (std::size_t k = 0; k < sums.size(); ++k) {
    hn::StoreU(sums[k], doubles, &values[k * double_lanes]);
  }
#pragma GCC unroll 5
  for (int half = sum_lanes / 2; half > 0; half /= 2) {
    for (int lane = 0; lane < half; ++lane) values[lane] += values[lane + half];
  }
  return values[0];
}

// Of the defined values' deviations from an origin.
struct Sums {
  double count;
  double sum;
  double squares;
};

// Without an origin the squares are exact, so fusing them with their sum changes no bit.
template <bool HasOrigin>
HWY_INLINE Sums sums_of(const PendingW& pending, double origin) {
  LaneSums sums{};
  for (Doubles& sum : sums) sum = hn::Zero(doubles);  // On NEON, braces leave a vector unset.
  LaneSums squares = sums;
  std::int64_t count = 0;
  for (const float* w = pending.values; w < pending.values + pending.count; w += sum_lanes) {
#pragma GCC unroll 8
    for (int lane = 0; lane < sum_lanes; lane += vector_lanes) {
      Floats values = hn::Load(floats, w + lane);
      count += hn::CountTrue(floats, is_defined(values));
      if (!HasOrigin) values = hn::IfThenElseZero(is_defined(values), values);
      for_each_half(values, [&](int first, Doubles value) HWY_ATTR {
        const int k = (lane + first) / double_lanes;
        if (HasOrigin)
          value = hn::IfThenElseZero(hn::Eq(value, value), value - hn::Set(doubles, origin));
        sums[k] += value;
        squares[k] = HasOrigin ? squares[k] + value * value : hn::MulAdd(value, value, squares[k]);
      });
    }
  }
  return {static_cast<double>(count), total_of(sums), total_of(squares)};
}

// The mean of W is usually far less than its deviation. Where it is not, plain sums would cancel,
// so they are made again around that mean.
Moments moments_of(const PendingW& pending) {
  const auto [count, sum, squares] = sums_of<false>(pending, 0);
  if (count == 0) return {};
  const double mean = sum / count;
  if (!(sum * mean > squares / 2)) return {count, mean, squares - sum * mean};
  const Sums rest = sums_of<true>(pending, mean);
  const double step = rest.sum / count;
  return {count, mean + step, std::max(rest.squares - rest.sum * step, 0.0)};
}

}  // namespace
}  // namespace census::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace census {

void okubo_weiss_row(const Rows& u, const Rows& v, const RowMetric& metric, std::int64_t count,
                     float ceiling, PendingW& pending, CandidateCursor& candidates) {
  CENSUS_DISPATCH(rectilinear_row)(u, v, metric, count, ceiling, pending, candidates);
}

void okubo_weiss_row(const Rows& u, const Rows& v, const bw::CurvilinearGrid::Metrics& metrics,
                     std::int64_t count, float ceiling, PendingW& pending,
                     CandidateCursor& candidates) {
  CENSUS_DISPATCH(curvilinear_row)(u, v, metrics, count, ceiling, pending, candidates);
}

void add_moments(PendingW& pending, Moments& moments) {
  std::fill_n(pending.values + pending.count, lanes, undefined);
  moments.add(CENSUS_DISPATCH(moments_of)(pending));
  pending.count = 0;
}

}  // namespace census
#endif
