#pragma once

// What the ways of finding quantiles share. Keys are integers in the same order as the doubles that
// they stand for.

#include <algorithm>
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

// The two ranks between which a quantile lies, and how far it is from the first to the second.
struct Position {
  Position(double fraction, std::int64_t count) {
    const double exact = static_cast<double>(count - 1) * fraction;
    below = static_cast<std::int64_t>(exact);
    above = std::min(below + 1, count - 1);
    weight = exact - static_cast<double>(below);
  }

  // As NumPy does, to the bit.
  double interpolate(double low, double high) const {
    return weight < 0.5 ? low + (high - low) * weight : high - (high - low) * (1 - weight);
  }

  std::int64_t below;
  std::int64_t above;
  double weight;
};

}  // namespace bw::statistics
