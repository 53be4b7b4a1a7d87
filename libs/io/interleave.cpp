#include "io/interleave.hpp"

#include <blockwork/detail/simd.hpp>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "io/interleave.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace bw::io::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

// Returns how many elements it has written, which fill whole vectors. Each vector of the output is
// made of short pieces of the planes, which are widened as they are loaded.
template <class Word>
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
    hn::StoreU(hn::BitCast(bytes, element), bytes,
               reinterpret_cast<std::uint8_t*>(out) + i * sizeof(Word));
  }
  return i;
#endif
}

}  // namespace

void interleave(std::span<const std::byte* const> planes, std::size_t count, std::byte* out) {
  const std::size_t width = planes.size();
  std::size_t i = width == 2   ? interleave_words<std::uint16_t>(planes.data(), count, out)
                  : width == 4 ? interleave_words<std::uint32_t>(planes.data(), count, out)
                  : width == 8 ? interleave_words<std::uint64_t>(planes.data(), count, out)
                               : 0;
  for (; i < count; ++i) {
    for (std::size_t byte = 0; byte < width; ++byte) out[i * width + byte] = planes[byte][i];
  }
}

}  // namespace bw::io::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace bw::io {

void interleave(std::span<const std::byte* const> planes, std::size_t count, std::byte* out) {
  BW_DISPATCH(interleave)(planes, count, out);
}

}  // namespace bw::io
#endif
