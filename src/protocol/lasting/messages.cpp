#include "protocol/lasting/messages.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>

namespace bw {
namespace {

constexpr std::string_view prefix = "lasting/";
constexpr std::size_t digits = 16;

}  // namespace

Address lasting_source(Hash manifest) {
  return {fmt::format("{}{:016x}{:016x}", prefix, manifest.high, manifest.low)};
}

std::optional<Hash> manifest_of_source(const Address& source) {
  if (!source.host.starts_with(prefix) || source.host.size() != prefix.size() + 2 * digits)
    return std::nullopt;
  const char* const first = source.host.data() + prefix.size();
  Hash manifest;
  std::from_chars(first, first + digits, manifest.high, 16);
  std::from_chars(first + digits, first + 2 * digits, manifest.low, 16);
  return manifest;
}

bool LastingReport::has_failed_to_read_copy(const Record& record) const {
  const auto is_copied = [&](Hash part) { return record.lasting->copy.indexes.contains(part); };
  return record.lasting && !folder.has_missed(record) &&
         std::ranges::any_of(unretrievable, is_copied);
}

}  // namespace bw
