#pragma once

#include <array>
#include <cstdint>
#include <span>

namespace bw::io::zstd {

inline constexpr int max_word_bits = 11;

// For each value of a stream's next bits, the length of their first word plus 256 times its
// literal.
using LiteralTable = std::array<std::uint16_t, 1 << max_word_bits>;

// The size of the description of a Huffman code, by its first byte. See section 4.2.1 of RFC 8878.
constexpr std::size_t description_bytes(std::byte first) {
  const auto value = static_cast<std::size_t>(first);
  return 1 + (value < 128 ? value : (value - 126) / 2);
}

// Throws Declined unless the description is sound.
void build_table(std::span<const std::byte> description, LiteralTable& table);

}  // namespace bw::io::zstd
