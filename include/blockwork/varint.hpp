#pragma once

// Whole numbers in as few bytes as they need: seven bits in each, the lowest first.

#include <blockwork/errors.hpp>
#include <cstdint>

namespace bw {

// void put(std::uint8_t)
void write_varint(std::uint64_t number, const auto& put) {
  for (; number >= 0x80; number >>= 7) put(static_cast<std::uint8_t>(number | 0x80));
  put(static_cast<std::uint8_t>(number));
}

// `take()` gives the next byte, and throws if there is none. Throws Malformed.
std::uint64_t read_varint(const auto& take) {
  std::uint64_t number = 0;
  for (int shift = 0; shift < 64; shift += 7) {
    const auto byte = static_cast<std::uint64_t>(take());
    number |= (byte & 0x7f) << shift;
    if (byte < 0x80) return number;
  }
  throw Malformed("a number has too many digits");
}

}  // namespace bw
