#include "storage/seal.hpp"

#include <blockwork/serialize.hpp>

#include "core/hash.hpp"

namespace bw::storage {
namespace {

struct Sealed {
  std::uint64_t format = 0;
  std::uint64_t version = 0;
  Hash hash;
  Bytes content;
};

constexpr std::uint64_t format = 0x0a31'7267'644c'77b7;

}  // namespace

Bytes seal(std::uint64_t version, const Bytes& content) {
  return to_bytes(Sealed{format, version, hash_of(content), content});
}

std::optional<Bytes> unseal(std::uint64_t version, const Bytes& sealed) {
  try {
    const auto found = from_bytes<Sealed>(sealed);
    const bool sound = found.format == format && found.hash == hash_of(found.content);
    if (sound && found.version == version) return found.content;
    return std::nullopt;
  } catch (const Malformed&) {
    return std::nullopt;
  }
}

}  // namespace bw::storage
