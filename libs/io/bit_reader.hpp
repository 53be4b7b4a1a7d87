#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <cstring>
#include <span>

namespace bw::io {

// Thrown at a stream that is damaged, or is of a kind that we leave to the format's library.
struct Declined {};

inline void decline_unless(bool condition) {
  if (!condition) [[unlikely]] {
    throw Declined();
  }
}

inline constexpr int peeked_bits = 57;

// At least `peeked_bits` bits from a position on, the first in the lowest place. It reads 8 bytes.
inline std::uint64_t peek_bits(const std::byte* bytes, std::size_t position) {
  static_assert(std::endian::native == std::endian::little);
  std::uint64_t word = 0;
  std::memcpy(&word, bytes + position / 8, sizeof word);
  return word >> position % 8;
}

// A position in a stream, which never passes its end.
class BitReader {
 public:
  explicit BitReader(std::span<const std::byte> bytes) : bytes_(bytes) {}

  std::size_t position() const { return position_; }
  std::span<const std::byte> rest() const { return bytes_.subspan(position_ / 8); }

  // Bits beyond the end are zeros.
  std::uint64_t peek() const {
    if (rest().size() >= 8) return peek_bits(bytes_.data(), position_);
    std::byte padded[8]{};
    std::ranges::copy(rest(), padded);
    return peek_bits(padded, position_ % 8);
  }

  void skip(std::size_t bits) {
    decline_unless(bits <= bytes_.size() * 8 - position_);
    position_ += bits;
  }
  void skip_to_byte() { skip(-position_ % 8); }

  std::uint32_t take(int bits) {  // up to 32
    const auto value = static_cast<std::uint32_t>(peek() & ((std::uint64_t{1} << bits) - 1));
    skip(bits);
    return value;
  }

 private:
  std::span<const std::byte> bytes_;
  std::size_t position_ = 0;
};

}  // namespace bw::io
