#pragma once

#include <blockwork/bytes.hpp>
#include <compare>
#include <cstdint>

namespace bw {

// Names a blob by its content. It guards against accidents, not against an adversary.
struct Hash {
  std::uint64_t high = 0;
  std::uint64_t low = 0;

  friend auto operator<=>(const Hash&, const Hash&) = default;
};

Hash hash_of(const Bytes& bytes);

}  // namespace bw
