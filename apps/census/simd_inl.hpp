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
  return hn::IfThenElse(is_defined(values), values, otherwise);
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
