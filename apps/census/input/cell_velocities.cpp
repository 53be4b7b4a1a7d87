#include "census/input/cell_velocities.hpp"

#include <array>

#include "census/kernel.hpp"
#include "census/simd.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "census/input/cell_velocities.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "census/gradient_inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace census::HWY_NAMESPACE {
namespace {

// A face whose value is not finite is closed.
HWY_INLINE Floats flow_through(Floats face) {
#if HWY_TARGET == HWY_AVX3
  constexpr int zero_unless_finite = 0x11881188;
  return {_mm512_fixupimm_ps(face.raw, face.raw, _mm512_set1_epi32(zero_unless_finite), 0)};
#else
  return hn::IfThenElseZero(hn::Lt(hn::Abs(face), hn::Set(floats, INFINITY)), face);
#endif
}

// With a stagger, this is bw::cell_velocity on vectors.
template <bool Staggered, bool Turned>
HWY_INLINE void convert_row(const StoredVelocities stored, std::int64_t columns, float* east,
                            float* north) {
  const Floats u_scale = hn::Set(floats, stored.scales[0]);
  const Floats v_scale = hn::Set(floats, stored.scales[1]);
  Floats next = flow_through(hn::Load(floats, stored.u) * u_scale);
  for (std::int64_t i = 0; i < columns; i += vector_lanes) {
    Floats u = hn::Load(floats, stored.u + i) * u_scale;
    Floats v = hn::Load(floats, stored.v[0] + i) * v_scale;
    if constexpr (Staggered) {
      const Floats w = next;
      next = flow_through(hn::Load(floats, stored.u + i + vector_lanes) * u_scale);
      const Floats e = east_of(w, next);
      const Floats s = flow_through(v);
      const Floats n = flow_through(hn::Load(floats, stored.v[1] + i) * v_scale);
      const auto any_flow = hn::BitCast(ints, hn::Or(hn::Or3(w, e, s), n));
      const Mask is_open = hn::RebindMask(
          floats, hn::Ne(hn::And(any_flow, hn::Set(ints, INT32_MAX)), hn::Zero(ints)));
      const Floats half = undefined_unless(is_open, hn::Set(floats, 0.5F));
      u = (w + e) * half;
      v = (s + n) * half;
    }
    if (stored.zero_is_land)
      u = undefined_unless(hn::Not(hn::Eq(hn::Abs(u) + hn::Abs(v), hn::Zero(floats))), u);
    if constexpr (!Turned) {
      u *= hn::Set(floats, stored.signs[0]);
      v *= hn::Set(floats, stored.signs[1]);
    } else if (hn::AllFalse(floats, is_defined(u))) {
      v = u;  // The geometry of land need not come from memory.
    } else {
      const Curvilinear turn{stored.turn, stored.turn_row_bytes};  // It is the same product.
      turn.expect_next_row(i);
      const Gradient turned = turn.gradient(u, v, i);
      u = turned.x;
      v = turned.y;
    }
    store_up_to(columns - i, u, east + i);
    store_up_to(columns - i, v, north + i);
  }
}

void cell_velocities(const StoredVelocities& stored, std::int64_t columns, float* east,
                     float* north) {
  if (stored.turn[0] != nullptr) {
    stored.is_staggered ? convert_row<true, true>(stored, columns, east, north)
                        : convert_row<false, true>(stored, columns, east, north);
  } else {
    stored.is_staggered ? convert_row<true, false>(stored, columns, east, north)
                        : convert_row<false, false>(stored, columns, east, north);
  }
}

void to_metres(float* heights, std::int64_t columns, float scale, bool zero_is_land) {
  const Floats land_size = hn::Set(floats, zero_is_land ? 0 : -1);
  for (std::int64_t i = -vector_lanes; i <= columns; i += vector_lanes) {
    const Floats height = hn::Load(floats, heights + i) * hn::Set(floats, scale);
    const Mask is_water = hn::And(hn::Gt(hn::Abs(height), land_size),
                                  hn::Lt(hn::Abs(height), hn::Set(floats, INFINITY)));
    hn::Store(undefined_unless(is_water, height), floats, heights + i);
  }
}

template <class Grid>
HWY_INLINE void balance_row(HeightRow heights, Grid grid, const auto& factor_at, float* east,
                            float* north) {
  for (std::int64_t i = 0; i < heights.columns; i += vector_lanes) {
    const float* const at = heights.center + i;
    const Mask is_sea = is_defined(hn::Load(floats, at));
    // The geometry of land need not come from memory.
    if (std::is_same_v<Grid, Curvilinear> && hn::AllFalse(floats, is_sea)) {
      store_up_to(heights.columns - i, hn::Set(floats, undefined), east + i);
      store_up_to(heights.columns - i, hn::Set(floats, undefined), north + i);
      continue;
    }
    grid.expect_next_row(i);
    const Gradient slope = grid.gradient(
        hn::LoadU(floats, at + 1) - hn::LoadU(floats, at - 1),
        hn::LoadU(floats, heights.north + i) - hn::LoadU(floats, heights.south + i), i);
    const Floats factor = factor_at(i);
    const Floats u = undefined_unless(is_sea, hn::Neg(factor * slope.y));
    store_up_to(heights.columns - i, u, east + i);
    store_up_to(heights.columns - i, factor * slope.x, north + i);
  }
}

void rectilinear_balance(const HeightRow& heights, const RowMetric& metric, float factor,
                         float* east, float* north) {
  const auto factor_at = [factor](std::int64_t) HWY_ATTR { return hn::Set(floats, factor); };
  balance_row(heights, Rectilinear{metric}, factor_at, east, north);
}

void curvilinear_balance(const HeightRow& heights, const bw::CurvilinearGrid::Metrics& metrics,
                         bw::CurvilinearGrid::Numbers factors, float* east, float* north) {
  const auto factor_at = [factors](std::int64_t i) HWY_ATTR {
    __builtin_prefetch(factors.first + factors.stride + i);
    return hn::LoadU(floats, factors.first + i);
  };
  balance_row(heights, Curvilinear{metrics.gradient, metrics.row_bytes}, factor_at, east, north);
}

}  // namespace
}  // namespace census::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace census {

void cell_velocities(const StoredVelocities& stored, std::int64_t columns, float* east,
                     float* north) {
  CENSUS_DISPATCH(cell_velocities)(stored, columns, east, north);
}

void to_metres(float* heights, std::int64_t columns, float scale, bool zero_is_land) {
  CENSUS_DISPATCH(to_metres)(heights, columns, scale, zero_is_land);
}

void geostrophic_velocities(const HeightRow& heights, const RowMetric& metric, float factor,
                            float* east, float* north) {
  CENSUS_DISPATCH(rectilinear_balance)(heights, metric, factor, east, north);
}

void geostrophic_velocities(const HeightRow& heights, const bw::CurvilinearGrid::Metrics& metrics,
                            bw::CurvilinearGrid::Numbers factors, float* east, float* north) {
  CENSUS_DISPATCH(curvilinear_balance)(heights, metrics, factors, east, north);
}

}  // namespace census
#endif
