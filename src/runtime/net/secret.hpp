#pragma once

// How two ends prove to each other that they belong to one job:
//
//   listener -> dialer    a Nonce
//   dialer -> listener    a Hello, with the dialer's proof
//   listener -> dialer    the listener's proof; frames follow, from the dialer only
//
// Both proofs cover both nonces and the name of the listener, since ports get reused.

#include <array>
#include <filesystem>
#include <string_view>

#include "runtime/net/frame.hpp"

namespace bw {

using Nonce = std::array<unsigned char, 16>;
using Proof = std::array<unsigned char, 32>;

struct Hello {
  std::uint64_t stream = 0;  // a later connection of the same stream replaces an earlier one
  Nonce nonce{};
  Proof proof{};
};

enum class Role : std::uint8_t { dialer, listener };

class Secret {
 public:
  // Writes a new one that only its owner can read.
  static void create(const std::filesystem::path& file);

  // Jobs that share a file but differ in `purpose` have different secrets. Throws BadInput, also
  // if others can read the file.
  static Secret load(const std::filesystem::path& file, std::string_view purpose);

  JobId job() const { return job_; }  // tells nothing of the secret

  Proof prove(Role role, std::string_view listener, const Nonce& challenge,
              const Hello& hello) const;

 private:
  Proof sign(std::string_view text) const;

  Proof key_{};
  JobId job_ = 0;
};

bool same_proof(const Proof& a, const Proof& b);  // in constant time

Nonce random_nonce();
std::uint64_t random_number();  // differs between forked processes

}  // namespace bw
