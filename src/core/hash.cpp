#include "core/hash.hpp"

#include "core/xxh3.hpp"

namespace bw {

Hash hash_of(const Bytes& bytes) {
  const XXH128_hash_t hash = XXH3_128bits(bytes.data(), bytes.size());
  return {hash.high64, hash.low64};
}

std::uint64_t digest_of(const Bytes& bytes) { return XXH3_64bits(bytes.data(), bytes.size()); }

}  // namespace bw
