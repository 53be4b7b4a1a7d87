// Names that the kernels share. Highway includes this once for each instruction set, and this is
// its form of include guard. See simd.hpp.
#if defined(CENSUS_SIMD_INL) == defined(HWY_TARGET_TOGGLE)
#ifdef CENSUS_SIMD_INL
#undef CENSUS_SIMD_INL
#else
#define CENSUS_SIMD_INL
#endif

#include <blockwork/detail/compressor_inl.hpp>

HWY_BEFORE_NAMESPACE();
namespace census::HWY_NAMESPACE {

namespace hn = hwy::HWY_NAMESPACE;

inline constexpr hn::CappedTag<float, lanes> floats;
inline constexpr hn::CappedTag<std::int32_t, lanes> ints;
inline constexpr int vector_lanes = hn::MaxLanes(floats);  // It divides `lanes`.
using Floats = hn::Vec<decltype(floats)>;
using Mask = hn::Mask<decltype(floats)>;

HWY_INLINE Mask is_defined(Floats values) { return hn::Eq(values, values); }

HWY_INLINE Floats defined_or(Floats values, Floats otherwise) {
#if HWY_TARGET == HWY_AVX3
  constexpr int keep_all_but_nan = 0x11111100;
  return {_mm512_fixupimm_ps(otherwise.raw, values.raw, _mm512_set1_epi32(keep_all_but_nan), 0)};
#else
  return hn::IfThenElse(is_defined(values), values, otherwise);
#endif
}

// The western neighbors of `cells`, given the vector before them. Highway 1.0 shifts lanes only
// within blocks of 16 bytes.
HWY_INLINE Floats west_of([[maybe_unused]] Floats cells, Floats before) {
#if HWY_TARGET == HWY_AVX3
  return {_mm512_castsi512_ps(
      _mm512_alignr_epi32(_mm512_castps_si512(cells.raw), _mm512_castps_si512(before.raw), 15))};
#elif HWY_TARGET == HWY_AVX2
  return hn::CombineShiftRightBytes<12>(floats, cells, hn::ConcatLowerUpper(floats, cells, before));
#elif HWY_TARGET == HWY_SCALAR
  return before;
#else
  return hn::CombineShiftRightBytes<12>(floats, cells, before);
#endif
}

// The neighbors of the `cells` that lie `at` an aligned address. An unaligned vector of AVX-512
// always spans two cache lines, which costs more than a shift.
HWY_INLINE Floats west_of([[maybe_unused]] Floats cells, const float* at) {
#if HWY_TARGET == HWY_AVX3
  return west_of(cells, hn::Load(floats, at - vector_lanes));
#else
  return hn::LoadU(floats, at - 1);
#endif
}

HWY_INLINE Floats east_of([[maybe_unused]] Floats cells, const float* at) {
#if HWY_TARGET == HWY_AVX3
  return {_mm512_castsi512_ps(_mm512_alignr_epi32(_mm512_load_si512(at + vector_lanes),
                                                  _mm512_castps_si512(cells.raw), 1))};
#else
  return hn::LoadU(floats, at + 1);
#endif
}

HWY_INLINE Floats undefined_unless(Mask mask, Floats values) {
  return hn::IfThenElse(mask, values, hn::Set(floats, undefined));
}

// Lanes past the first `count` may be read and written back as they were.
HWY_INLINE void store_up_to(std::int64_t count, Floats values, float* out) {
  if (count >= vector_lanes) return hn::StoreU(values, floats, out);
  hn::BlendedStore(values, hn::FirstN(floats, count), floats, out);
}

// A bit for each lane.
HWY_INLINE std::uint32_t bits_of(Mask mask) {
  return bw::detail::HWY_NAMESPACE::bits_of(floats, mask);
}

using Compressor = bw::detail::HWY_NAMESPACE::Compressor<hn::CappedTag<float, lanes>>;

}  // namespace census::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
