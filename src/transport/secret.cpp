#include "transport/secret.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <fmt/ranges.h>
#include <sodium.h>
#include <sys/stat.h>
#include <unistd.h>

#include <blockwork/errors.hpp>

#include "base/require.hpp"
#include "core/system_error.hpp"
#include "storage/file.hpp"

namespace bw {
namespace {

constexpr std::size_t min_secret_bytes = 16;
constexpr std::size_t max_secret_bytes = 1 << 20;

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

void Secret::create(const std::filesystem::path& file) {
  const auto text = fmt::format("{:02x}\n", fmt::join(random_value<Key>(), ""));
  if (!storage::try_replace_file(file, text, storage::Durable::yes)) {
    throw_errno("write " + file.string());
  }
}

Secret Secret::load(const std::filesystem::path& file, std::string_view purpose) {
  const std::string name = file.string();
  struct stat about {};
  const storage::File opened(file, O_RDONLY);
  const auto text = opened.read_whole(max_secret_bytes);
  if (!text || fstat(opened.fd(), &about) != 0) {
    throw BadInput(fmt::format("cannot read the secret {0}; make one: blockwork secret {0}", name));
  }
  if (about.st_uid != geteuid() && about.st_uid != 0) {
    throw BadInput(fmt::format("the secret {} belongs to another account; make your own", name));
  }
  if ((about.st_mode & (S_IRWXG | S_IRWXO)) != 0) {
    throw BadInput(fmt::format("others have access to the secret {0}; run: chmod 600 {0}", name));
  }
  if (text->size() < min_secret_bytes) {
    throw BadInput(fmt::format("the secret {} is too short; make one with blockwork secret", name));
  }
  BW_REQUIRE(sodium_init() >= 0);
  Secret secret;
  crypto_generichash(secret.key_.data(), secret.key_.size(), bytes_of(text->text()), text->size(),
                     nullptr, 0);
  secret.key_ = secret.key_for(purpose);
  std::memcpy(&secret.job_, secret.key_for("job").data(), sizeof secret.job_);
  return secret;
}

Secret::Key Secret::key_for(std::string_view use) const {
  static_assert(sizeof(Key) == crypto_auth_BYTES && sizeof key_ == crypto_auth_KEYBYTES);
  Key key;
  crypto_auth(key.data(), bytes_of(use), use.size(), key_.data());
  return key;
}

std::uint64_t random_number() { return random_value<std::uint64_t>(); }

}  // namespace bw
