// The order of a group's columns while it is smoothed: see smoothing.hpp. Highway includes this
// once for each instruction set, as it does simd_inl.hpp.
#if defined(CENSUS_PHASES_INL) == defined(HWY_TARGET_TOGGLE)
#ifdef CENSUS_PHASES_INL
#undef CENSUS_PHASES_INL
#else
#define CENSUS_PHASES_INL
#endif

#include "census/simd_inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace census::HWY_NAMESPACE {

// More phases need fewer shifts, but make more cells count as near land.
inline constexpr int phases = std::min<int>(4, 2 * lanes / vector_lanes);
inline constexpr int group_lanes = phases * vector_lanes;

// One row of a group. Column i is in vector i % phases, at lane i / phases.
using Phases = Registers<Floats, phases>;

HWY_INLINE void load_deinterleaved(const float* in, Phases& cells) {
  if constexpr (phases == 4) {
    hn::LoadInterleaved4(floats, in, cells[0], cells[1], cells[phases - 2], cells[phases - 1]);
  } else {
    const auto [even, odd] =
        deinterleave(hn::Load(floats, in), hn::Load(floats, in + vector_lanes));
    cells[0] = even;
    cells[1] = odd;
  }
}

HWY_INLINE void store_interleaved(const Phases& cells, float* out) {
#if HWY_TARGET == HWY_AVX3
  // Highway's own form takes six shuffles.
  const __m512i low = _mm512_setr_epi32(0, 16, 1, 17, 2, 18, 3, 19, 4, 20, 5, 21, 6, 22, 7, 23);
  const __m512i high = _mm512_add_epi32(low, _mm512_set1_epi32(8));
  _mm512_store_ps(out, _mm512_permutex2var_ps(cells[0].raw, low, cells[1].raw));
  _mm512_store_ps(out + vector_lanes, _mm512_permutex2var_ps(cells[0].raw, high, cells[1].raw));
#else
  hn::StoreInterleaved4(cells[0], cells[1], cells[2], cells[3], floats, out);
#endif
}

}  // namespace census::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
