// Derivatives toward east and north, from the differences along a row and across it at column `i`.
// Highway includes this once for each instruction set, as it does simd_inl.hpp.
#if defined(CENSUS_GRADIENT_INL) == defined(HWY_TARGET_TOGGLE)
#ifdef CENSUS_GRADIENT_INL
#undef CENSUS_GRADIENT_INL
#else
#define CENSUS_GRADIENT_INL
#endif

#include "census/simd_inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace census::HWY_NAMESPACE {

struct Gradient {
  Floats x;
  Floats y;
};

struct Rectilinear {
  RowMetric metric;

  HWY_INLINE void expect_next_row(std::int64_t /*i*/) const {}
  HWY_INLINE Gradient gradient(Floats along, Floats across, std::int64_t i) const {
    return {(along * hn::LoadU(floats, metric.ax + i)) * hn::Set(floats, metric.cy),
            across * hn::Set(floats, metric.ay)};
  }
};

struct Curvilinear {
  static_assert(lanes <= bw::CurvilinearGrid::padding);

  std::array<const float*, 4> d;
  std::int64_t row_bytes;

  // The metrics are too many for the processor's cache to keep from one level to the next. They are
  // needed only at sea, and the next row's sea lies mostly where this one's does.
  HWY_INLINE void expect_next_row(std::int64_t i) const {
    for (const float* plane : d)
      __builtin_prefetch(reinterpret_cast<const std::byte*>(plane + i) + row_bytes);
  }
  HWY_INLINE Gradient gradient(Floats along, Floats across, std::int64_t i) const {
    return {hn::LoadU(floats, d[0] + i) * along + hn::LoadU(floats, d[1] + i) * across,
            hn::LoadU(floats, d[2] + i) * along + hn::LoadU(floats, d[3] + i) * across};
  }
};

}  // namespace census::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
