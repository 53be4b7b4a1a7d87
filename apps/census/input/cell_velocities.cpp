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
  return hn::IfThenElseZero(hn::Lt(hn::Abs(face), hn::Set(floats, INFINITY)), face);
}

// With a stagger, this is bw::cell_velocity on vectors.
template <bool Staggered, bool Turned>
HWY_INLINE void convert_row(const StoredVelocities& stored, std::int64_t row, std::int64_t columns,
                            float* east, float* north) {
  const float* const us = stored.u + row * (columns + (Staggered ? 1 : 0));
  const float* const vs = stored.v + row * columns;
  std::array<const float*, 4> turn{};
  for (int k = 0; Turned && k < 4; ++k) turn[k] = stored.turn[k] + row * stored.turn_stride;
  const Floats u_scale = hn::Set(floats, stored.scales[0]);
  const Floats v_scale = hn::Set(floats, stored.scales[1]);
  const Floats u_sign = hn::Set(floats, stored.signs[0]);
  const Floats v_sign = hn::Set(floats, stored.signs[1]);
  const Floats land_speed =
      hn::Set(floats, stored.zero_is_land ? 0 : undefined);  // NaN equals none.
  for (std::int64_t i = 0; i < columns; i += vector_lanes) {
    Floats u = hn::LoadU(floats, us + i) * u_scale;
    Floats v = hn::LoadU(floats, vs + i) * v_scale;
    if constexpr (Staggered) {
      const Floats w = flow_through(u);
      const Floats e = flow_through(hn::LoadU(floats, us + i + 1) * u_scale);
      const Floats s = flow_through(v);
      const Floats n = flow_through(hn::LoadU(floats, vs + columns + i) * v_scale);
      const Floats any_flow = hn::Abs(hn::Or(hn::Or(w, e), hn::Or(s, n)));
      const Mask is_closed =
          hn::RebindMask(floats, hn::Eq(hn::BitCast(ints, any_flow), hn::Zero(ints)));
      const Floats half = undefined_unless(hn::Not(is_closed), hn::Set(floats, 0.5F));
      u = (w + e) * half;
      v = (s + n) * half;
    }
    u = undefined_unless(hn::Not(hn::Eq(hn::Abs(u) + hn::Abs(v), land_speed)), u);
    if constexpr (!Turned) {
      u *= u_sign;
      v *= v_sign;
    } else if (hn::AllFalse(floats, is_defined(u))) {
      v = u;  // The geometry of land need not come from memory.
    } else {
      const Floats along = u;
      u = hn::LoadU(floats, turn[0] + i) * along + hn::LoadU(floats, turn[1] + i) * v;
      v = hn::LoadU(floats, turn[2] + i) * along + hn::LoadU(floats, turn[3] + i) * v;
    }
    store_up_to(columns - i, u, east + i);
    store_up_to(columns - i, v, north + i);
  }
}

void cell_velocities(const StoredVelocities& stored, std::int64_t row, std::int64_t columns,
                     float* east, float* north) {
  if (stored.turn[0] != nullptr) {
    stored.is_staggered ? convert_row<true, true>(stored, row, columns, east, north)
                        : convert_row<false, true>(stored, row, columns, east, north);
  } else {
    stored.is_staggered ? convert_row<true, false>(stored, row, columns, east, north)
                        : convert_row<false, false>(stored, row, columns, east, north);
  }
}

template <class Grid>
HWY_INLINE void balance_row(HeightRow heights, Grid grid, const auto& factor_at, float* east,
                            float* north) {
  for (std::int64_t i = 0; i < heights.columns; i += vector_lanes) {
    const float* const at = heights.first + i;
    const Gradient slope = grid.gradient(
        hn::LoadU(floats, at + 1) - hn::LoadU(floats, at - 1),
        hn::LoadU(floats, at + heights.stride) - hn::LoadU(floats, at - heights.stride), i);
    const Floats factor = factor_at(i);
    const Floats u = undefined_unless(is_defined(hn::LoadU(floats, at)), hn::Neg(factor * slope.y));
    store_up_to(heights.columns - i, u, east + i);
    store_up_to(heights.columns - i, factor * slope.x, north + i);
  }
}

void rectilinear_balance(const HeightRow& heights, const RowMetric& metric, float factor,
                         float* east, float* north) {
  const auto factor_at = [factor](std::int64_t) HWY_ATTR { return hn::Set(floats, factor); };
  balance_row(heights, Rectilinear{metric}, factor_at, east, north);
}

void curvilinear_balance(const HeightRow& heights, const std::array<const float*, 4>& gradient,
                         const float* factors, float* east, float* north) {
  const auto factor_at = [factors](std::int64_t i)
                             HWY_ATTR { return hn::LoadU(floats, factors + i); };
  balance_row(heights, Curvilinear{gradient}, factor_at, east, north);
}

}  // namespace
}  // namespace census::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace census {

void cell_velocities(const StoredVelocities& stored, std::int64_t row, std::int64_t columns,
                     float* east, float* north) {
  CENSUS_DISPATCH(cell_velocities)(stored, row, columns, east, north);
}

void geostrophic_velocities(const HeightRow& heights, const RowMetric& metric, float factor,
                            float* east, float* north) {
  CENSUS_DISPATCH(rectilinear_balance)(heights, metric, factor, east, north);
}

void geostrophic_velocities(const HeightRow& heights, const std::array<const float*, 4>& gradient,
                            const float* factors, float* east, float* north) {
  CENSUS_DISPATCH(curvilinear_balance)(heights, gradient, factors, east, north);
}

}  // namespace census
#endif
