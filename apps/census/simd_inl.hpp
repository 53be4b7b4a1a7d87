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
inline constexpr hn::CappedTag<std::uint32_t, lanes> words;
inline constexpr int vector_lanes = hn::MaxLanes(floats);  // It divides `lanes`.
using Floats = hn::Vec<decltype(floats)>;
using Ints = hn::Vec<decltype(ints)>;
using Words = hn::Vec<decltype(words)>;
using Mask = hn::Mask<decltype(floats)>;

inline constexpr hn::CappedTag<double, lanes> doubles;
inline constexpr int double_lanes = hn::MaxLanes(doubles);
using Doubles = hn::Vec<decltype(doubles)>;

// Some vectors that are meant to stay in registers, and are not initialized. GCC cannot compile a
// std::array of them for NEON without an initializer, and with one it clears memory for them.
template <class Vector, int Count>
struct Registers {
  HWY_INLINE Registers() {}  // NOLINT(modernize-use-equals-default): it needs the target's options.
  HWY_INLINE explicit Registers(Vector value) {
#pragma GCC unroll 32
    for (int i = 0; i < Count; ++i) at[i] = value;
  }
  HWY_INLINE Vector& operator[](int index) { return at[index]; }
  HWY_INLINE const Vector& operator[](int index) const { return at[index]; }

  Vector at[Count];  // NOLINT(modernize-avoid-c-arrays)
};

// Calls `visit(first_lane, doubles)` for each part of a vector that fills one of doubles.
HWY_INLINE void for_each_half(Floats values, const auto& visit) {
#if HWY_TARGET == HWY_SCALAR
  visit(0, hn::PromoteTo(doubles, values));
#else
  constexpr hn::Half<decltype(floats)> half;
  visit(0, hn::PromoteTo(doubles, hn::LowerHalf(half, values)));
  visit(double_lanes, hn::PromoteTo(doubles, hn::UpperHalf(half, values)));
#endif
}

HWY_INLINE Mask is_defined(Floats values) { return hn::Eq(values, values); }

HWY_INLINE Mask are_defined(Floats a, Floats b) {
#if HWY_TARGET == HWY_AVX3
  return {_mm512_cmp_ps_mask(a.raw, b.raw, _CMP_ORD_Q)};
#elif HWY_TARGET == HWY_AVX2
  return {_mm256_cmp_ps(a.raw, b.raw, _CMP_ORD_Q)};
#else
  return hn::And(is_defined(a), is_defined(b));
#endif
}

// IfThenElse. For AVX2, GCC 12 compares a mask with 0 again if it is used more than once.
HWY_INLINE Floats blend(Mask mask, Floats yes, Floats no) {
#if HWY_TARGET == HWY_AVX2
  Floats result;
  asm("vblendvps %3, %2, %1, %0" : "=x"(result.raw) : "x"(no.raw), "xm"(yes.raw), "x"(mask.raw));
  return result;
#else
  return hn::IfThenElse(mask, yes, no);
#endif
}

// For Ints and Words.
template <class Vector>
HWY_INLINE Vector add_one_if(Mask mask, Vector values) {
  const hn::DFromV<Vector> tag;
#if HWY_TARGET == HWY_AVX3
  return hn::IfThenElse(hn::RebindMask(tag, mask), values + hn::Set(tag, 1), values);
#else
  return values - hn::VecFromMask(tag, hn::RebindMask(tag, mask));
#endif
}

HWY_INLINE Floats defined_or(Floats values, Floats otherwise) {
#if HWY_TARGET == HWY_AVX3
  constexpr int keep_all_but_nan = 0x11111100;
  return {_mm512_fixupimm_ps(otherwise.raw, values.raw, _mm512_set1_epi32(keep_all_but_nan), 0)};
#else
  return blend(is_defined(values), values, otherwise);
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

// The eastern neighbors of `cells`, given the vector after them.
HWY_INLINE Floats east_of([[maybe_unused]] Floats cells, Floats after) {
#if HWY_TARGET == HWY_AVX3
  return {_mm512_castsi512_ps(
      _mm512_alignr_epi32(_mm512_castps_si512(after.raw), _mm512_castps_si512(cells.raw), 1))};
#elif HWY_TARGET == HWY_AVX2
  return hn::CombineShiftRightBytes<4>(floats, hn::ConcatLowerUpper(floats, after, cells), cells);
#elif HWY_TARGET == HWY_SCALAR
  return after;
#else
  return hn::CombineShiftRightBytes<4>(floats, after, cells);
#endif
}

// The lanes of two consecutive vectors, or their even and their odd ones.
template <class Vector>
struct Pair {
  Vector first;
  Vector second;
};

template <class Vector>
HWY_INLINE Pair<Vector> deinterleave(Vector low, Vector high) {
#if HWY_TARGET == HWY_SCALAR
  return {low, high};
#else
  const hn::DFromV<Vector> tag;
  return {hn::ConcatEven(tag, high, low), hn::ConcatOdd(tag, high, low)};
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
