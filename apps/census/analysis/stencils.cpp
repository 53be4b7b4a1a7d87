#include "census/analysis/stencils.hpp"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>

#include "census/kernel.hpp"

#ifdef __SSE2__
#include <immintrin.h>
#endif

namespace census {
namespace {

// A bit for each of 64 values.
[[gnu::always_inline]] inline std::uint64_t below(const float* values, float ceiling) {
  std::uint64_t bits = 0;
#ifdef __SSE2__
  for (int i = 0; i < 64; i += 4) {
    const __m128 lower = _mm_cmplt_ps(_mm_loadu_ps(values + i), _mm_set1_ps(ceiling));
    bits |= static_cast<std::uint64_t>(_mm_movemask_ps(lower)) << i;
  }
#else
  for (int i = 0; i < 64; ++i) bits |= static_cast<std::uint64_t>(values[i] < ceiling) << i;
#endif
  return bits;
}

}  // namespace

CENSUS_KERNEL void okubo_weiss_row(Rows u, Rows v, RowMetric metric, std::int64_t count, float* w,
                                   float* vorticity) {
#pragma GCC ivdep
  for (std::int64_t i = 0; i < (count & -lanes); ++i) {
    const float ux = ((u.center[i + 1] - u.center[i - 1]) * metric.ax[i]) * metric.cy;
    const float vx = ((v.center[i + 1] - v.center[i - 1]) * metric.ax[i]) * metric.cy;
    const float uy = (u.north[i] - u.south[i]) * metric.ay;
    const float vy = (v.north[i] - v.south[i]) * metric.ay;
    const float sn = ux - vy;
    const float ss = vx + uy;
    const float vort = vx - uy;
    w[i] = std::isnan(u.center[i]) ? undefined : (sn * sn + ss * ss) - vort * vort;
    vorticity[i] = vort;
  }
}

CENSUS_KERNEL void okubo_weiss_curvilinear_row(Rows u, Rows v,
                                               const bw::CurvilinearGrid::Metrics& metrics,
                                               std::int64_t count, float* w, float* vorticity) {
  static_assert(lanes <= bw::CurvilinearGrid::padding);
  const std::array<const float*, 4> d = metrics.gradient;
  const std::int64_t padded = round_up(count, lanes);
  for (std::int64_t first = 0; first < padded; first += lanes) {
    if (!any_defined(u.center + first)) {  // land's geometry need not come from memory
      std::fill_n(w + first, lanes, undefined);
      continue;
    }
#pragma GCC ivdep
#pragma GCC unroll 1
    for (int lane = 0; lane < lanes; ++lane) {
      const std::int64_t i = first + lane;
      const float u_along = u.center[i + 1] - u.center[i - 1];
      const float v_along = v.center[i + 1] - v.center[i - 1];
      const float u_across = u.north[i] - u.south[i];
      const float v_across = v.north[i] - v.south[i];
      const float ux = d[0][i] * u_along + d[1][i] * u_across;
      const float vx = d[0][i] * v_along + d[1][i] * v_across;
      const float uy = d[2][i] * u_along + d[3][i] * u_across;
      const float vy = d[2][i] * v_along + d[3][i] * v_across;
      const float sn = ux - vy;
      const float ss = vx + uy;
      const float vort = vx - uy;
      const float value = (sn * sn + ss * ss) - vort * vort;
      const float finite = std::abs(value) < INFINITY ? value : undefined;
      w[i] = std::isnan(u.center[i]) ? undefined : finite;
      vorticity[i] = vort;
    }
  }
  std::fill(w + count, w + padded, undefined);
}

// Sums deviations from a value near the mean, so that they do not cancel. Each lane has sums of its
// own, so that the order of additions is the same at every width of vector.
CENSUS_KERNEL void add_moments(const float* w, std::int64_t count, Moments& moments) {
  auto origin = static_cast<float>(moments.mean);
  if (moments.count == 0) {
    const float* first = std::find_if(w, w + count, [](float value) { return !std::isnan(value); });
    if (first == w + count) return;
    origin = *first;
  }
  std::array<std::int32_t, lanes> counts{};
  std::array<double, lanes> sums{};
  std::array<double, lanes> squares{};
  for (std::int64_t i = 0; i < count; i += lanes) {
#pragma GCC unroll 1
    for (int lane = 0; lane < lanes; ++lane) {
      const double deviation = static_cast<double>(defined_or(w[i + lane], origin)) - origin;
      counts[lane] += std::isnan(w[i + lane]) ? 0 : 1;
      sums[lane] += deviation;
      squares[lane] += deviation * deviation;
    }
  }
  for (int half = lanes / 2; half > 0; half /= 2) {
    for (int lane = 0; lane < half; ++lane) {
      counts[lane] += counts[lane + half];
      sums[lane] += sums[lane + half];
      squares[lane] += squares[lane + half];
    }
  }
  if (counts[0] == 0) return;
  const double mean = sums[0] / counts[0];
  const double spread = squares[0] - sums[0] * mean;
  moments.add({static_cast<double>(counts[0]), origin + mean, spread < 0 ? 0 : spread});
}

CENSUS_KERNEL Candidate* keep_candidates(const float* w, const float* vorticity, std::int64_t count,
                                         float ceiling, std::uint64_t* mask, Candidate* out) {
  for (std::int64_t first = 0; first < count; first += 64) {
    std::uint64_t bits = *mask++ = below(w + first, ceiling);
    for (; bits != 0; bits &= bits - 1) {
      const std::int64_t i = first + std::countr_zero(bits);
      *out++ = {w[i], vorticity[i]};
    }
  }
  return out;
}

}  // namespace census
