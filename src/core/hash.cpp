// The EVP interface takes locks, which a forked worker may inherit (base/fork_guard.hpp).
#define OPENSSL_SUPPRESS_DEPRECATED

#include "core/hash.hpp"

#include <openssl/sha.h>

#include <array>
#include <cstring>

#include "core/blake3.hpp"
#include "core/xxh3.hpp"

namespace bw {

// A store keeps one blob for each hash, and a block's state may hold any input. So nobody must be
// able to make a collision, which is easy for the quicker hashes.
Hash hash_of(const Bytes& bytes) {
  // BLAKE3 is the quicker one only if it has a KiB for each lane of a vector.
  constexpr std::size_t min_blake3_bytes = 16 << 10;
  return bytes.size() < min_blake3_bytes ? sha256_of(bytes)
                                         : blake3_of({bytes.data(), bytes.size()});
}

Hash sha256_of(const Bytes& bytes) {
  SHA256_CTX state{};
  SHA256_Init(&state);
  SHA256_Update(&state, bytes.data(), bytes.size());
  std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
  SHA256_Final(digest.data(), &state);
  Hash hash;
  std::memcpy(&hash.high, digest.data(), sizeof hash.high);
  std::memcpy(&hash.low, digest.data() + sizeof hash.high, sizeof hash.low);
  return hash;
}

std::uint64_t digest_of(const Bytes& bytes) { return XXH3_64bits(bytes.data(), bytes.size()); }

}  // namespace bw
