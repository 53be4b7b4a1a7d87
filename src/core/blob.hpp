#pragma once

#include "core/hash.hpp"

namespace bw {

// Ties the digest_of a blob's bytes to its name, so that no other sound blob can pass for it.
inline std::uint64_t blob_checksum(Hash name, std::uint64_t digest) {
  return name.high ^ name.low ^ digest;
}

// Bytes, and the hash that names them. Only their maker computes that, since it is slow. It also
// computes a quick checksum, which goes with them to every disk and machine, and by which damage is
// found. So pass a Blob on whole: one that is built anew from its parts vouches for any damage.
struct Blob {
  Hash hash;
  Bytes bytes;
  std::uint64_t checksum = blob_checksum(hash, digest_of(bytes));

  static Blob of(Bytes bytes) { return {hash_of(bytes), std::move(bytes)}; }

  bool is_intact() const { return checksum == blob_checksum(hash, digest_of(bytes)); }
  friend bool operator==(const Blob&, const Blob&) = default;
};

}  // namespace bw
