#pragma once

#include "io/inflate/huffman_code.hpp"

namespace bw::io::deflate {

// One word of a block, with its extra bits. A match is a length token and then a distance token.
//
//   bits 0 to 5    how many bits of the stream it takes
//   bit 6          it is a distance, or a stop
//   bits 7 to 14   its value: a literal, or a length less 3, or as in distance_of()
//   bit 15         it is a length, so the next word is of the code of distances
using Token = std::uint16_t;

inline constexpr Token width_mask = 63;
inline constexpr Token distance_flag = 1 << 6;
inline constexpr int value_shift = 7;
inline constexpr int length_shift = 15;
inline constexpr int min_match_bytes = 3;
inline constexpr int max_match_bytes = 258;
inline constexpr int max_distance = 1 << 15;
inline constexpr int max_token_bits = 28;

// A stop is the end of the block, or a symbol that no stream may use.
inline constexpr Token stop_flag = 64 << value_shift;
inline constexpr Token end_of_block = distance_flag | stop_flag;
inline constexpr Token bad_symbol = end_of_block | 1 << value_shift;

constexpr int width_of(Token token) { return token & width_mask; }
constexpr bool is_length(Token token) { return token >> length_shift != 0; }

// A distance's value is the length of its word, plus 16 times the highest two bits of the distance
// less 1. Its extra bits are the others. `bits` are those with which the token begins.
constexpr std::uint32_t distance_of(Token token, std::uint32_t bits) {
  const int width = token & 31;
  const int word_length = token >> value_shift & 15;
  const std::uint32_t top = token >> (value_shift + 4);
  return ((top << width | (bits & ((1U << width) - 1))) >> word_length) + 1;
}

// Gives the token with which some bits of a block begin.
class TokenTable {
 public:
  static constexpr int index_bits = 12;
  // In the table for a token that needs more bits than that. It is wider than any peek.
  static constexpr Token too_long = width_mask;

  // The codes must outlast its use.
  void build(const BlockCodes& codes);

  // May be `too_long`. `before` is the token before it, or 0 at the start.
  Token look_up(std::uint64_t bits, std::uint64_t before) const {
    return tokens_[(bits & ((1 << index_bits) - 1)) * 2 + (before >> length_shift)];
  }
  // Is never `too_long`.
  Token decode(std::uint64_t bits, Token before) const {
    const Token token = look_up(bits, before);
    if (token != too_long) [[likely]]
      return token;
    return decode_long(bits, before);
  }

 private:
  Token decode_long(std::uint64_t bits, Token before) const;

  // The two codes take turns.
  alignas(64) std::array<Token, 2 << index_bits> tokens_;
  const BlockCodes* codes_ = nullptr;
};

}  // namespace bw::io::deflate
