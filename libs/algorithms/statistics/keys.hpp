#pragma once

// Keys are integers in the same order as the doubles that they stand for.

#include <bit>
#include <cstdint>

namespace bw::statistics {

inline constexpr std::uint64_t sign_bit = 1ULL << 63;

// Zero has one key, whatever its sign.
inline std::uint64_t key_of(double value) {
  const auto bits = std::bit_cast<std::uint64_t>(value + 0.0);
  return bits ^ (static_cast<std::uint64_t>(static_cast<std::int64_t>(bits) >> 63) | sign_bit);
}

inline double value_of(std::uint64_t key) {
  return std::bit_cast<double>((key & sign_bit) != 0 ? key ^ sign_bit : ~key);
}

}  // namespace bw::statistics
