#include "census/input/vortex_canvas.hpp"

#include <algorithm>
#include <array>
#include <cmath>

#include "census/kernel.hpp"
#include "census/simd.hpp"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "census/input/vortex_canvas.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "census/simd_inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace census::HWY_NAMESPACE {
namespace {

// The first cell past a position.
HWY_INLINE std::int64_t after(double position) {
  return static_cast<std::int64_t>(__builtin_floor(position)) + 1;
}

HWY_INLINE void paint_vortex(const Vortex& vortex, float depth_share, const Rect& rect,
                             float* cells, std::int64_t stride) {
  const float x = vortex.x + vortex.tilt_x * depth_share;
  const double y = vortex.y + vortex.tilt_y * depth_share;
  const std::int64_t column = vortex.column - rect.first_column;
  const std::int64_t west = std::max<std::int64_t>(column + after(x - vortex.radius), 0);
  const std::int64_t east = std::min(column + after(x + vortex.radius), rect.columns);
  const std::int64_t south = std::max(after(y - vortex.radius), rect.first_row);
  const int rows = std::min(after(y + vortex.radius), rect.first_row + rect.rows) - south;
  if (west >= east || rows <= 0) return;

  std::array<float, 2 * static_cast<int>(Vortex::max_radius) + 4> dy;
  for (int j = 0; j < std::ssize(dy); ++j) {
    dy[j] = static_cast<float>((static_cast<double>(south) + j) - y);
  }
  const Floats spin = hn::Set(floats, vortex.spin);
  const Floats inverse_square = hn::Set(floats, 1 / (vortex.radius * vortex.radius));
  for (std::int64_t i = west / vector_lanes * vector_lanes; i < east; i += vector_lanes) {
    const Floats offsets = hn::Iota(floats, 0) + hn::Set(floats, static_cast<float>(i - column));
    const Mask is_reached =
        hn::And(hn::Ge(offsets, hn::Set(floats, static_cast<float>(west - column))),
                hn::Lt(offsets, hn::Set(floats, static_cast<float>(east - column))));
    const Floats dx = offsets - hn::Set(floats, x);
    const Floats dx_squared = hn::IfThenElse(is_reached, dx * dx, hn::Set(floats, INFINITY));
    float* u = cells + (south - rect.first_row) * stride + i;
    for (int j = 0; j < rows; ++j, u += stride) {
      const Floats across = hn::Set(floats, dy[j]);
      const Floats inside = hn::Max(
          hn::Set(floats, 1) - (dx_squared + across * across) * inverse_square, hn::Zero(floats));
      const Floats turn = spin * inside * inside;
      hn::Store(hn::Load(floats, u) - turn * across, floats, u);
      hn::Store(hn::Load(floats, u + stride / 2) + turn * dx, floats, u + stride / 2);
    }
  }
}

void paint_vortices(std::span<const Vortex> vortices, float depth_share, const Rect& rect,
                    float* cells, std::int64_t stride) {
  const auto south = static_cast<double>(rect.first_row - Vortex::reach);
  const auto north = static_cast<double>(rect.first_row + rect.rows + Vortex::reach);
  const std::int64_t west = rect.first_column - Vortex::reach;
  const std::int64_t east = rect.first_column + rect.columns + Vortex::reach;
  for (const Vortex& vortex : vortices) {
    if (vortex.y < south || vortex.y > north || vortex.column < west || vortex.column > east)
      continue;
    paint_vortex(vortex, depth_share, rect, cells, stride);
  }
}

void finish_row(float* painted_u, float* painted_v, std::int64_t count, const RowFinish& how,
                float* out_u, float* out_v) {
  constexpr hn::Rebind<std::uint8_t, decltype(ints)> bytes;
  const Floats flow = hn::Set(floats, how.flow);
  const Floats u_scale = hn::Set(floats, how.scales[0]);
  const Floats v_scale = hn::Set(floats, how.scales[1]);
  const auto lowest_land = hn::Set(ints, how.sea_level + 1);
  const std::uint8_t* const ranks = how.ground;
  for (std::int64_t i = 0; i < count; i += vector_lanes) {
    const auto ground = hn::PromoteTo(ints, hn::LoadU(bytes, ranks + i));
    const Mask is_sea = hn::RebindMask(floats, hn::Lt(ground, lowest_land));
    const Floats u = undefined_unless(is_sea, (hn::Load(floats, painted_u + i) + flow) * u_scale);
    const Floats v = undefined_unless(is_sea, hn::Load(floats, painted_v + i) * v_scale);
    hn::Store(hn::Zero(floats), floats, painted_u + i);
    hn::Store(hn::Zero(floats), floats, painted_v + i);
    store_up_to(count - i, u, out_u + i);
    store_up_to(count - i, v, out_v + i);
  }
}

}  // namespace
}  // namespace census::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace census {

void VortexCanvas::paint(const Rect& rect, std::span<const Vortex> vortices, float depth_share) {
  if (rect_.rows > 0) storage_.clear();
  rect_ = rect;
  stride_ = 2 * round_up(rect.columns, lanes);
  storage_.resize(std::max<std::size_t>(storage_.size(), rect.rows * stride_ + lanes));
  cells_ = aligned(storage_.data());
  CENSUS_DISPATCH(paint_vortices)(vortices, depth_share, rect, cells_, stride_);
}

void VortexCanvas::finish_row(const RowFinish& how, const Components<float*>& out) {
  CENSUS_DISPATCH(finish_row)(cells_, cells_ + stride_ / 2, rect_.columns, how, out[0], out[1]);
  cells_ += stride_;
  ++rect_.first_row;
  --rect_.rows;
}

}  // namespace census
#endif
