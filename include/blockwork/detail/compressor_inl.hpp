// Include this after Highway's headers. Highway includes it once for each instruction set, and this
// is its form of include guard. See simd.hpp.
#if defined(HWY_TARGET) && defined(BW_COMPRESSOR_INL) == defined(HWY_TARGET_TOGGLE)
#ifdef BW_COMPRESSOR_INL
#undef BW_COMPRESSOR_INL
#else
#define BW_COMPRESSOR_INL
#endif

HWY_BEFORE_NAMESPACE();
namespace bw::detail::HWY_NAMESPACE {

namespace hn = hwy::HWY_NAMESPACE;

// A bit for each lane of a mask, which has at most 16.
template <class Tag>
HWY_INLINE std::uint32_t bits_of([[maybe_unused]] Tag tag, hn::Mask<Tag> mask) {
#if HWY_TARGET == HWY_AVX3
  return mask.raw;
#else
  std::array<std::uint8_t, 8> bytes{};
  hn::StoreMaskBits(tag, mask, bytes.data());
  return bytes[0] | bytes[1] << 8;
#endif
}

// For each set of lanes in a vector, a list of them that is as long as the vector.
template <int Lanes>
constexpr std::array<std::int32_t, Lanes << Lanes> lane_orders() {
  std::array<std::int32_t, Lanes << Lanes> orders{};
  for (int bits = 0; bits < 1 << Lanes; ++bits) {
    for (int lane = 0, count = 0; lane < Lanes; ++lane) {
      if ((bits >> lane & 1) != 0) orders[bits * Lanes + count++] = lane;
    }
  }
  return orders;
}

// Moves the 32-bit lanes whose bits are set to the front of a vector. The others may hold anything.
// Highway has this as Compress, but without AVX-512 its version 1.0 makes GCC copy a table to the
// stack in every call, which doubled the time of the census.
template <class Tag>
class Compressor {
 public:
#if HWY_TARGET == HWY_AVX3
  HWY_INLINE explicit Compressor(std::uint32_t bits) : bits_(bits) {}

  // Highway's form clears the other lanes. On AMD's processors it then waits for the last value of
  // its register, which chains calls that have nothing to do with each other.
  HWY_INLINE hn::Vec<Tag> operator()(hn::Vec<Tag> values) const {
    const hn::RebindToSigned<Tag> ints;
    const __m512i raw = hn::BitCast(ints, values).raw;
    return hn::BitCast(Tag(),
                       hn::Vec512<std::int32_t>{_mm512_mask_compress_epi32(raw, bits_, raw)});
  }
  // The numbers of the lanes whose bits are set.
  HWY_INLINE auto numbers() const {
    const hn::RebindToSigned<Tag> ints;
    return hn::BitCast(ints, (*this)(hn::BitCast(Tag(), hn::Iota(ints, 0))));
  }

 private:
  __mmask16 bits_;
#elif HWY_TARGET == HWY_SCALAR
  HWY_INLINE explicit Compressor(std::uint32_t /*bits*/) {}

  HWY_INLINE hn::Vec<Tag> operator()(hn::Vec<Tag> values) const { return values; }
  HWY_INLINE auto numbers() const { return hn::Zero(hn::RebindToSigned<Tag>()); }
#else
  HWY_INLINE explicit Compressor(std::uint32_t bits) : order_(&orders[bits * lanes]) {}

  HWY_INLINE hn::Vec<Tag> operator()(hn::Vec<Tag> values) const {
    return hn::TableLookupLanes(values, hn::SetTableIndices(Tag(), order_));
  }
  HWY_INLINE auto numbers() const { return hn::Load(hn::RebindToSigned<Tag>(), order_); }

 private:
  static constexpr int lanes = hn::MaxLanes(Tag());
  alignas(64) static constexpr std::array orders = lane_orders<lanes>();
  const std::int32_t* order_;
#endif
};

}  // namespace bw::detail::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
