#pragma once

// A real number's numeral of nine digits takes about 32 bits. Two common kinds of column have
// shorter codes, from which the writer of a CSV works out the very same numerals. That costs it far
// less than receiving the other bits would. See journal/one-writers-core.md.

#include <cstdint>
#include <optional>
#include <span>

namespace bw::io {

struct RealCoding {
  // Writes the codes of a column, if it has any. `values` are the bits of its doubles, and none of
  // its `numerals` is a literal. `before` has those of the column before it, or is empty.
  static std::optional<RealCoding> encode(std::span<const std::uint64_t> values,
                                          std::span<const std::uint64_t> numerals,
                                          std::span<const std::uint64_t> before,
                                          std::span<std::uint64_t> codes);

  // For a batch of PackedNumbers. `numerals` has those of the column before, and gets this one's.
  void decode(std::span<const std::uint64_t> codes, std::span<std::uint64_t> numerals) const;

  enum class Kind : std::uint8_t {
    // Each value is a float, and its code has that float's bits.
    floats_of_one_sign,
    floats,  // with the sign last
    // Each value is close to `factor` times the square root of the one before it in its row, as is
    // a radius beside an area. Its code corrects the numeral which that gives.
    roots,
  };
  Kind kind = Kind::floats;
  double factor = 0;
};

}  // namespace bw::io
