#include "io/lz4_block.hpp"

#include <lz4.h>

#include <algorithm>
#include <blockwork/detail/simd.hpp>
#include <climits>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "io/lz4_block.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "io/match_copy_inl.hpp"

HWY_BEFORE_NAMESPACE();
namespace bw::io::HWY_NAMESPACE {
namespace {

// A sequence is taken only if this many bytes follow it, both in the input and in the output. That
// leaves room for quick copies, and keeps clear of the format's rules for the end of a block.
constexpr std::ptrdiff_t margin_bytes = 2 * max_step_bytes;

// Adds the bytes by which a length goes on. If it stops at `limit`, the sequence will not be taken.
HWY_INLINE std::ptrdiff_t take_more(const std::uint8_t*& in, const std::uint8_t* limit) {
  std::ptrdiff_t sum = *in++;
  while (in[-1] == UINT8_MAX && in < limit) sum += *in++;
  return sum;
}

// Returns how many bytes it has read and written. Both spans are longer than the margin.
std::pair<std::size_t, std::size_t> decode_sequences(std::span<const std::byte> stored,
                                                     std::span<std::byte> decoded) {
  constexpr int goes_on = 15;
  constexpr int min_match_bytes = 4;
  const auto* const in_begin = reinterpret_cast<const std::uint8_t*>(stored.data());
  auto* const out_begin = reinterpret_cast<std::uint8_t*>(decoded.data());
  const std::uint8_t* const in_limit = in_begin + stored.size() - margin_bytes;
  const std::uint8_t* const out_limit = out_begin + decoded.size() - margin_bytes;
  const std::uint8_t* sequence = in_begin;
  std::uint8_t* out = out_begin;
  while (true) {
    const std::uint8_t* in = sequence + 1;
    const std::ptrdiff_t token = *sequence;
    std::ptrdiff_t literal_bytes = token >> 4;
    std::ptrdiff_t match_bytes = token & 15;
    if (HWY_UNLIKELY(literal_bytes == goes_on)) {
      literal_bytes += take_more(in, in_limit);
      if (literal_bytes >= in_limit - in) break;
    }
    const std::uint8_t* const literals = in;
    in += literal_bytes;
    const std::ptrdiff_t distance = in[0] | in[1] << 8;
    // Whether a match's length has a second byte cannot be predicted, so that takes no branch.
    const std::ptrdiff_t has_more = (match_bytes + 1) / 16;
    const std::ptrdiff_t more = in[2] & -has_more;
    in += 2 + has_more;
    match_bytes += min_match_bytes + more;
    if (HWY_UNLIKELY(more == UINT8_MAX)) match_bytes += take_more(in, in_limit);
    if (HWY_UNLIKELY(in >= in_limit || literal_bytes + match_bytes > out_limit - out ||
                     distance == 0 || distance > out - out_begin + literal_bytes)) {
      break;
    }
    copy_steps(literals, literal_bytes, out);
    copy_match(distance, match_bytes, out + literal_bytes);
    out += literal_bytes + match_bytes;
    sequence = in;
  }
  return {sequence - in_begin, out - out_begin};
}

}  // namespace
}  // namespace bw::io::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace bw::io {

bool decode_lz4(std::span<const std::byte> in, std::span<std::byte> out) {
  constexpr std::size_t min_bytes = 128;
  if (std::max(in.size(), out.size()) > INT_MAX) return false;
  // It has been timed only with AVX2 and AVX-512.
  const bool pays_off = std::min(in.size(), out.size()) >= min_bytes &&
                        detail::instruction_set >= detail::InstructionSet::avx2;
  const auto [read, written] =
      pays_off ? BW_DISPATCH(decode_sequences)(in, out) : std::pair<std::size_t, std::size_t>();
  char* const begin = reinterpret_cast<char*>(out.data());
  const auto rest = static_cast<int>(out.size() - written);
  return LZ4_decompress_safe_usingDict(reinterpret_cast<const char*>(in.data()) + read,
                                       begin + written, static_cast<int>(in.size() - read), rest,
                                       begin, static_cast<int>(written)) == rest;
}

}  // namespace bw::io
#endif
