#pragma once

#include <blockwork/bytes.hpp>
#include <compare>
#include <cstdint>

namespace bw {

// Names a blob by its content: the first half of its SHA-256.
struct Hash {
  std::uint64_t high = 0;
  std::uint64_t low = 0;

  friend auto operator<=>(const Hash&, const Hash&) = default;
};

Hash hash_of(const Bytes& bytes);

}  // namespace bw
