#pragma once

// The second half of printing a number (decimal.hpp). It needs no floating point and no branch: a
// table of patterns says where each form puts its digits.

#include <array>
#include <cstring>

#include "io/output/decimal.hpp"

namespace bw::io {

// Sixteen characters, or sixteen digits with one in each byte.
inline constexpr std::size_t cell_chars = 16;
using Chars = unsigned char __attribute__((vector_size(cell_chars)));

struct Pattern {
  Chars places{};  // for each character, which of the cell's digits is added to it
  Chars text{};
  std::size_t length = 1;

  // It writes all `cell_chars`, whatever the length.
  [[gnu::always_inline]] void apply(const void* digits, char* out) const {
    Chars from;
    std::memcpy(&from, digits, sizeof from);
#ifdef __clang__
    Chars chars = text;
    for (std::size_t i = 0; i < cell_chars; ++i) chars[i] |= from[places[i]];
#else
    const Chars chars = __builtin_shuffle(from, places) | text;
#endif
    std::memcpy(out, &chars, sizeof chars);
  }
};

// The pattern that copies so many characters, up to `cell_chars`. One more gives a pattern that is
// longer than any cell, for text that is kept elsewhere.
const Pattern* copying_pattern(std::size_t length);

// Some cells of one column. The pattern of each gives its text, which ends in a comma unless it is
// a head.
struct Cells {
  static constexpr std::size_t capacity = 64;

  alignas(64) std::array<std::uint64_t, 2 * capacity> digits;  // two words for each cell
  std::array<const Pattern*, capacity> patterns;
};

// A literal or a damaged numeral gets a valid pattern, but no meaningful text.
void spell(Notation notation, std::span<const std::uint64_t> numerals, Cells& cells);

}  // namespace bw::io
