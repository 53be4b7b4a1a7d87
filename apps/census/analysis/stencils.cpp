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

constexpr float no_w = -0.0F;

// Gives the differences of one component for one vector after another.
class Differences {
 public:
  HWY_INLINE explicit Differences(Rows rows)
      : rows_(rows),
        center_(hn::Load(floats, rows.center - vector_lanes)),
        after_(hn::Load(floats, rows.center)) {}

  // Of `lanes` cells. The bits that some floats have in common are NaN only if all of them are.
  HWY_INLINE bool is_all_land(std::int64_t first) const {
    Floats common = hn::Load(floats, rows_.center + first);
#pragma GCC unroll 4
    for (int lane = vector_lanes; lane < lanes; lane += vector_lanes)
      common = hn::And(common, hn::Load(floats, rows_.center + first + lane));
    return hn::AllFalse(floats, is_defined(common));
  }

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

// Which cells have a W, when `count` cells of the row are left.
HWY_INLINE Mask has_w(Rectilinear /*grid*/, Floats u, Floats w, std::int64_t /*count*/) {
  return are_defined(u, w);
}
HWY_INLINE Mask has_w(Curvilinear /*grid*/, Floats u, Floats w, std::int64_t count) {
  const Mask is_inside = hn::FirstN(floats, std::clamp<std::int64_t>(count, 0, lanes));
  return hn::And(hn::And(is_inside, is_defined(u)), hn::Lt(hn::Abs(w), hn::Set(floats, INFINITY)));
}

// Stores W and the vorticity of the vector of cells from `i` on. Returns the bits of its
// candidates.
template <class Grid>
HWY_INLINE std::uint32_t scan_vector(Differences& u, Differences& v, const Grid& grid,
                                     std::int64_t i, std::int64_t count, float ceiling, float* ws,
                                     float* vorticities, Ints& defined) {
  const Floats center = u.move_to(i);
  v.move_to(i);
  const Gradient du = grid.gradient(u.along(i), u.across(i), i);
  const Gradient dv = grid.gradient(v.along(i), v.across(i), i);
  const Floats normal_strain = du.x - dv.y;
  const Floats shear_strain = dv.x + du.y;
  const Floats vorticity = dv.x - du.y;
  const Floats w =
      (normal_strain * normal_strain + shear_strain * shear_strain) - vorticity * vorticity;
  const Mask is_valid = has_w(grid, center, w, count - i);
  const Floats valid_w = blend(is_valid, w, hn::Set(floats, no_w));
  hn::Store(valid_w, floats, ws + i);
  hn::Store(vorticity, floats, vorticities + i);
  defined = add_one_if(is_valid, defined);
  return bits_of(hn::Lt(valid_w, hn::Set(floats, ceiling)));
}

// The same for `lanes` cells.
template <class Grid>
HWY_INLINE std::uint32_t scan_group(Differences& u, Differences& v, const Grid& grid,
                                    std::int64_t first, std::int64_t count, float ceiling, float* ws,
                                    float* vorticities, Ints& defined) {
  if (u.is_all_land(first)) {
#pragma GCC unroll 4
    for (int lane = 0; lane < lanes; lane += vector_lanes) {
      u.move_to(first + lane);
      v.move_to(first + lane);
      hn::Store(hn::Set(floats, no_w), floats, ws + first + lane);
    }
    return 0;
  }
  grid.expect_next_row(first);
  std::uint32_t bits = 0;
#pragma GCC unroll 2
  for (int lane = 0; lane < lanes; lane += vector_lanes)
    bits |= scan_vector(u, v, grid, first + lane, count, ceiling, ws, vorticities, defined) << lane;
  return bits;
}

// Copies the candidates of the groups up to `end`, and moves the cursor past them. This is a loop
// of its own, which is quicker than one long chain from the loads to the stores.
HWY_INLINE void keep_candidates(const float* ws, const float* vorticities, CandidateGroup* end,
                                CandidateCursor& candidates) {
  const CandidateCursor out = candidates;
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
HWY_INLINE void scan_row(Differences u, Differences v, Grid grid, std::int64_t count, float ceiling,
                         PendingW& pending, CandidateCursor& candidates) {
  float* const ws = pending.values + pending.count;
  float* const vorticities = pending.vorticity;
  const std::uint32_t row_place = candidates.row_place;
  CandidateGroup* group = candidates.group;
  Ints defined = hn::Zero(ints);
#pragma GCC unroll 3
  for (std::int64_t first = 0; first < count; first += lanes) {
    const std::uint32_t bits = scan_group(u, v, grid, first, count, ceiling, ws, vorticities, defined);
    *group = {static_cast<std::uint32_t>(row_place + first), bits};
    group += bits != 0 ? 1 : 0;
  }
  keep_candidates(ws, vorticities, group, candidates);
  pending.defined += hn::GetLane(hn::SumOfLanes(ints, defined));
  pending.count += round_up(count, lanes);
}

void rectilinear_row(const Rows& u, const Rows& v, const RowMetric& metric, std::int64_t count,
                     float ceiling, PendingW& pending, CandidateCursor& candidates) {
  scan_row(Differences(u), Differences(v), Rectilinear{metric}, count, ceiling, pending,
           candidates);
}

void curvilinear_row(const Rows& u, const Rows& v, const bw::CurvilinearGrid::Metrics& metrics,
                     std::int64_t count, float ceiling, PendingW& pending,
                     CandidateCursor& candidates) {
  scan_row(Differences(u), Differences(v), Curvilinear{metrics.gradient, metrics.row_bytes}, count,
           ceiling, pending, candidates);
}

// This many values in turn have sums of their own, so that the order of additions is the same at
// every width of vector.
constexpr int sum_lanes = 2 * lanes;
using LaneSums = Registers<Doubles, sum_lanes / double_lanes>;

HWY_INLINE double total_of(LaneSums& sums) {
#pragma GCC unroll 32
  for (int k = sum_lanes / double_lanes - 1; k > 0; --k)
    sums[k - std::bit_floor(static_cast<unsigned>(k))] += sums[k];
  std::array<double, double_lanes> values;
  hn::StoreU(sums[0], doubles, values.data());
#pragma GCC unroll 8
  for (unsigned k = double_lanes - 1; k > 0; --k) values[k - std::bit_floor(k)] += values[k];
  return values[0];
}

// The sum of the values' deviations from `origin`, and of their squares. Without an origin, the
// cells that have no W add nothing, and the squares are exact, so fusing them changes no bit.
template <bool HasOrigin>
HWY_INLINE std::pair<double, double> sums_of(const PendingW& pending, double origin) {
  constexpr hn::Rebind<float, decltype(doubles)> narrow;
  constexpr hn::RebindToSigned<decltype(doubles)> bits;
  LaneSums sums(hn::Zero(doubles));
  LaneSums squares(hn::Zero(doubles));
  for (const float* w = pending.values; w < pending.values + pending.count; w += sum_lanes) {
#pragma GCC unroll 16
    for (int k = 0; k < sum_lanes / double_lanes; ++k) {
      Doubles value = hn::PromoteTo(doubles, hn::Load(narrow, w + k * double_lanes));
      if (HasOrigin) {
        const auto is_missing = hn::Eq(hn::BitCast(bits, value), hn::Set(bits, INT64_MIN));
        value = hn::IfThenZeroElse(hn::RebindMask(doubles, is_missing),
                                   value - hn::Set(doubles, origin));
      }
      sums[k] += value;
      squares[k] = HasOrigin ? squares[k] + value * value : hn::MulAdd(value, value, squares[k]);
    }
  }
  return {total_of(sums), total_of(squares)};
}

// The mean of W is usually far less than its deviation. Where it is not, plain sums would cancel,
// so they are made again around that mean.
Moments moments_of(const PendingW& pending) {
  const auto count = static_cast<double>(pending.defined);
  const auto [sum, squares] = sums_of<false>(pending, 0);
  const double mean = sum / count;
  if (!(sum * mean > squares / 2)) return {count, mean, squares - sum * mean};
  const auto [rest, spread] = sums_of<true>(pending, mean);
  return {count, mean + rest / count, std::max(spread - rest * (rest / count), 0.0)};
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
  std::fill_n(pending.values + pending.count, lanes, -0.0F);
  if (pending.defined > 0) moments.add(CENSUS_DISPATCH(moments_of)(pending));
  pending.count = pending.defined = 0;
}

}  // namespace census
#endif
