#pragma once

#include <openssl/sha.h>

#include <blockwork/hash.hpp>

namespace bw {

// Computes hash_of in steps. A store keeps one blob for each hash, and a block's state may hold
// any input. So nobody must be able to make a collision, which is easy for the quicker hashes.
class Hasher {
 public:
  Hasher();
  void add(const Bytes& bytes);
  Hash finish();

 private:
  SHA256_CTX state_{};
};

}  // namespace bw
