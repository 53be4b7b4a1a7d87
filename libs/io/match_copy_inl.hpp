// The copies of an LZ77 decoder. Highway includes this once for each instruction set, and this is
// its form of include guard.
#if defined(BW_MATCH_COPY_INL) == defined(HWY_TARGET_TOGGLE)
#ifdef BW_MATCH_COPY_INL
#undef BW_MATCH_COPY_INL
#else
#define BW_MATCH_COPY_INL
#endif

HWY_BEFORE_NAMESPACE();
namespace bw::io::HWY_NAMESPACE {

namespace hn = hwy::HWY_NAMESPACE;

// A quick copy may read and write this far past its end.
inline constexpr std::size_t max_step_bytes = 32;

HWY_INLINE void copy_match_exactly(std::size_t distance, std::size_t count, std::uint8_t* to) {
  for (; count > 0; --count, ++to) *to = *(to - distance);
}

#if HWY_TARGET == HWY_SCALAR

HWY_INLINE void copy_steps(const std::uint8_t* from, std::size_t count, std::uint8_t* to) {
  std::copy_n(from, count, to);
}
HWY_INLINE void copy_match(std::size_t distance, std::size_t count, std::uint8_t* to) {
  copy_match_exactly(distance, count, to);
}

#else

inline constexpr hn::CappedTag<std::uint8_t, max_step_bytes> step;
inline constexpr std::size_t step_bytes = hn::MaxLanes(step);

HWY_INLINE void copy_steps(const std::uint8_t* from, std::size_t count, std::uint8_t* to) {
  hn::StoreU(hn::LoadU(step, from), step, to);
  for (std::size_t i = step_bytes; i < count; i += step_bytes) {
    hn::StoreU(hn::LoadU(step, from + i), step, to + i);
  }
}

// How to repeat the first bytes of a vector, for each period up to its length. A shuffle takes from
// 16 bytes, and gives 0 for `elsewhere`.
struct Repeats {
  static constexpr std::uint8_t elsewhere = 0x80;
  alignas(64) std::uint8_t orders[step_bytes + 1][2][step_bytes]{};
  std::uint8_t whole_periods_bytes[step_bytes + 1]{};

  constexpr Repeats() {
    for (std::size_t period = 1; period <= step_bytes; ++period) {
      whole_periods_bytes[period] = step_bytes / period * period;
      for (std::size_t i = 0; i < step_bytes; ++i) {
        orders[period][0][i] = i % period < 16 ? i % period : elsewhere;
        orders[period][1][i] = i % period < 16 ? elsewhere : i % period - 16;
      }
    }
  }
};
inline constexpr Repeats repeats;

// Whether a match overlaps its source cannot be predicted, so its first step takes no branch.
HWY_INLINE void copy_match(std::size_t distance, std::size_t count, std::uint8_t* to) {
  const std::uint8_t* from = to - distance;
  std::size_t period = std::min(distance, step_bytes);
  asm("" : "+r"(period));  // Otherwise GCC turns the minimum into a branch.
  const auto half = [&](std::size_t i) HWY_ATTR {
    return hn::TableLookupBytesOr0(hn::LoadDup128(step, from + 16 * i),
                                   hn::Load(step, repeats.orders[period][i]));
  };
  const auto first = hn::Or(half(0), half(1));
  hn::StoreU(first, step, to);
  if (HWY_LIKELY(count <= step_bytes)) return;
  if (distance > step_bytes)
    return copy_steps(from + step_bytes, count - step_bytes, to + step_bytes);
  const std::size_t stride = repeats.whole_periods_bytes[period];
  for (std::size_t i = stride; i < count; i += stride) hn::StoreU(first, step, to + i);
}

#endif

}  // namespace bw::io::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
