#include "runtime/net/secret.hpp"

#include <fmt/format.h>
#include <sodium.h>
#include <sys/stat.h>

#include "core/require.hpp"
#include "runtime/system.hpp"

namespace bw {
namespace {

constexpr std::size_t least_secret_bytes = 16;

template <class T>
T random_value() {
  static const bool ready = sodium_init() >= 0;
  BW_REQUIRE(ready);
  T value;
  randombytes_buf(&value, sizeof value);
  return value;
}

const unsigned char* bytes_of(std::string_view text) {
  return reinterpret_cast<const unsigned char*>(text.data());
}

}  // namespace

void Secret::create(const fs::path& file) {
  const auto text = fmt::format("{:02x}\n", fmt::join(random_value<Proof>(), ""));
  replace_file(file, text, Durable::yes, 0600);
}

Secret Secret::load(const fs::path& file, std::string_view purpose) {
  const std::string name = file.string();
  struct stat about {};
  const auto text = read_file(file);
  if (!text || stat(file.c_str(), &about) != 0) {
    throw BadInput(fmt::format("cannot read the secret {0}; make one: blockwork secret {0}", name));
  }
  if ((about.st_mode & (S_IRWXG | S_IRWXO)) != 0) {
    throw BadInput(fmt::format("others have access to the secret {0}; run: chmod 600 {0}", name));
  }
  if (text->size() < least_secret_bytes) {
    throw BadInput(fmt::format("the secret {} is too short; make one with blockwork secret", name));
  }
  BW_REQUIRE(sodium_init() >= 0);
  Secret secret;
  crypto_generichash(secret.key_.data(), secret.key_.size(), bytes_of(*text), text->size(), nullptr,
                     0);
  secret.key_ = secret.sign(purpose);
  std::memcpy(&secret.job_, secret.sign("job").data(), sizeof secret.job_);
  return secret;
}

Proof Secret::sign(std::string_view text) const {
  static_assert(sizeof(Proof) == crypto_auth_BYTES && sizeof key_ == crypto_auth_KEYBYTES);
  Proof proof;
  crypto_auth(proof.data(), bytes_of(text), text.size(), key_.data());
  return proof;
}

Proof Secret::prove(Role role, std::string_view listener, const Nonce& challenge,
                    const Hello& hello) const {
  return sign(to_bytes(role, listener, challenge, hello.stream, hello.nonce).text());
}

bool same_proof(const Proof& a, const Proof& b) {
  return crypto_verify_32(a.data(), b.data()) == 0;
}

Nonce random_nonce() { return random_value<Nonce>(); }
std::uint64_t random_number() { return random_value<std::uint64_t>(); }

}  // namespace bw
