#pragma once

#include <blockwork/bytes.hpp>
#include <compare>
#include <cstdint>

namespace bw {

// Names a blob by its content: the first half of its SHA-256 or, from 16 KiB on, of its BLAKE3.
struct Hash {
  std::uint64_t high = 0;
  std::uint64_t low = 0;

  friend auto operator<=>(const Hash&, const Hash&) = default;
};

Hash hash_of(const Bytes& bytes);

// The first half of the SHA-256, at any size. Unlike hash_of, it stays the same in later releases,
// so use it in formats that must last.
Hash sha256_of(const Bytes& bytes);

}  // namespace bw
