#include "storage/ledger/checked_value.hpp"

#include <fmt/format.h>

#include <atomic>
#include <blockwork/serialize.hpp>
#include <cstdio>

#include "core/hash.hpp"
#include "core/xxh3.hpp"

namespace bw::storage {
namespace {

struct Checked {
  std::uint64_t format = 0;
  std::uint64_t version = 0;
  Hash hash;
  Bytes content;
};

constexpr std::uint64_t format = 0x0a31'7267'644c'77b7;

}  // namespace

Bytes wrap_checked(std::uint64_t version, const Bytes& content) {
  return to_bytes(Checked{format, version, hash_of(content), content});
}

std::optional<Bytes> unwrap_checked(std::uint64_t version, const Bytes& checked) {
  try {
    const auto found = from_bytes<Checked>(checked);
    const bool sound = found.format == format && found.hash == hash_of(found.content);
    if (sound && found.version == version) return found.content;
    return std::nullopt;
  } catch (const Malformed&) {
    return std::nullopt;
  }
}

std::optional<Bytes> unwrap_register(std::uint64_t version, const Bytes& checked,
                                     std::string_view where) {
  static std::atomic_flag explained;
  static std::atomic<std::size_t> last_damaged;
  std::optional<Bytes> value = unwrap_checked(version, checked);
  if (value || is_of_earlier_version(checked)) return value;
  // A job can do without some registers. It waits only for one that it asks for again.
  const std::size_t name = std::hash<std::string_view>()(where);
  if (last_damaged.exchange(name) == name && !explained.test_and_set()) {
    std::fputs(fmt::format("blockwork: {} is damaged; restore it from a backup, or move the ledger "
                           "away and resume with --from-start\n",
                           where)
                   .c_str(),
               stderr);
  }
  return value;
}

bool is_of_earlier_version(const Bytes& checked) {
  try {
    const auto found = from_bytes<Checked>(checked);
    const XXH128_hash_t hash = XXH3_128bits(found.content.data(), found.content.size());
    return found.format == format && found.hash == Hash{hash.high64, hash.low64};
  } catch (const Malformed&) {
    return false;
  }
}

}  // namespace bw::storage
