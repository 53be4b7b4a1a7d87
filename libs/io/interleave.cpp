#include "io/interleave.hpp"

#include <blockwork/detail/simd.hpp>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "io/interleave.cpp"
#include <hwy/cache_control.h>
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace bw::io::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

// Returns how many elements it has written, which fill whole vectors. Each vector of the output is
// made of short pieces of the planes, which are widened as they are loaded.
template <class Word, bool Streams>
std::size_t interleave_words([[maybe_unused]] const std::byte* const* planes,
                             [[maybe_unused]] std::size_t count, [[maybe_unused]] std::byte* out) {
#if HWY_TARGET == HWY_SCALAR
  return 0;
#else
  constexpr hn::ScalableTag<Word> words;
  constexpr hn::ScalableTag<std::uint8_t> bytes;
  constexpr std::size_t lanes = hn::MaxLanes(words);
  std::array<const std::uint8_t*, sizeof(Word)> from{};
  for (std::size_t byte = 0; byte < from.size(); ++byte) {
    from[byte] = reinterpret_cast<const std::uint8_t*>(planes[byte]);
  }
  std::size_t i = 0;
  for (; i + lanes <= count; i += lanes) {
    auto element = hn::Zero(words);
    for (std::size_t byte = from.size(); byte-- > 0;) {
      const auto piece = hn::LoadU(hn::Rebind<std::uint8_t, decltype(words)>(), from[byte] + i);
      if constexpr (sizeof(Word) == 8) {
        const auto half = hn::PromoteTo(hn::Rebind<std::uint32_t, decltype(words)>(), piece);
        element = hn::Or(hn::ShiftLeft<8>(element), hn::PromoteTo(words, half));
      } else {
        element = hn::Or(hn::ShiftLeft<8>(element), hn::PromoteTo(words, piece));
      }
    }
    auto* const to = reinterpret_cast<std::uint8_t*>(out) + i * sizeof(Word);
    Streams ? hn::Stream(hn::BitCast(bytes, element), bytes, to)
            : hn::StoreU(hn::BitCast(bytes, element), bytes, to);
  }
  if (Streams) hwy::FlushStream();
  return i;
#endif
}

template <bool Streams>
std::size_t interleave_vectors(std::span<const std::byte* const> planes, std::size_t count,
                               std::byte* out) {
  return planes.size() == 2   ? interleave_words<std::uint16_t, Streams>(planes.data(), count, out)
         : planes.size() == 4 ? interleave_words<std::uint32_t, Streams>(planes.data(), count, out)
         : planes.size() == 8 ? interleave_words<std::uint64_t, Streams>(planes.data(), count, out)
                              : 0;
}

}  // namespace

void interleave(std::span<const std::byte* const> planes, std::size_t count, std::byte* out,
                bool is_cold) {
  const std::size_t width = planes.size();
  const bool streams = is_cold && reinterpret_cast<std::uintptr_t>(out) % 64 == 0;
  std::size_t i = streams ? interleave_vectors<true>(planes, count, out)
                          : interleave_vectors<false>(planes, count, out);
  for (; i < count; ++i) {
    for (std::size_t byte = 0; byte < width; ++byte) out[i * width + byte] = planes[byte][i];
  }
}

}  // namespace bw::io::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace bw::io {

void interleave(std::span<const std::byte* const> planes, std::size_t count, std::byte* out,
                bool is_cold) {
  BW_DISPATCH(interleave)(planes, count, out, is_cold);
}

}  // namespace bw::io
#endif
