// The EVP interface takes locks, which a forked worker may inherit (base/fork_guard.hpp).
#define OPENSSL_SUPPRESS_DEPRECATED

#include "core/hash.hpp"

#include <array>
#include <cstring>

#include "core/hasher.hpp"
#include "core/xxh3.hpp"

namespace bw {

Hasher::Hasher() { SHA256_Init(&state_); }

void Hasher::add(const Bytes& bytes) { SHA256_Update(&state_, bytes.data(), bytes.size()); }

Hash Hasher::finish() {
  std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
  SHA256_Final(digest.data(), &state_);
  Hash hash;
  std::memcpy(&hash.high, digest.data(), sizeof hash.high);
  std::memcpy(&hash.low, digest.data() + sizeof hash.high, sizeof hash.low);
  return hash;
}

Hash hash_of(const Bytes& bytes) {
  Hasher hasher;
  hasher.add(bytes);
  return hasher.finish();
}

std::uint64_t digest_of(const Bytes& bytes) { return XXH3_64bits(bytes.data(), bytes.size()); }

}  // namespace bw
