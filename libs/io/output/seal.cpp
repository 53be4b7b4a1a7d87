#include "io/output/seal.hpp"

#include <fmt/format.h>

namespace bw::io {
namespace {

constexpr std::size_t line_chars = 128 + 2;  // a letter for each bit, between two line feeds

}  // namespace

Hash seal_of(const Destination& destination, const FileHashes& files) {
  return sha256_of(to_bytes(destination.author(), destination.area().output_name(), files));
}

std::string in_hex(Hash hash) { return fmt::format("{:016x}{:016x}", hash.high, hash.low); }

std::string edition_id(const Destination& destination, const std::string& seal,
                       const std::string& note) {
  if (seal.empty() || note.empty() || destination.format() != Format::csv) return seal;
  return in_hex(sha256_of(to_bytes(seal, note)));
}

std::string line_for(Hash seal) {
  std::string line = fmt::format("\n{:064b}{:064b}\n", seal.high, seal.low);
  std::ranges::replace(line, '0', ' ');
  std::ranges::replace(line, '1', '\t');
  return line;
}

std::optional<Hash> take_seal(std::string& root_text) {
  if (root_text.size() < line_chars) return std::nullopt;
  const std::size_t start = root_text.size() - line_chars;
  Hash seal{};
  for (std::size_t bit = 0; bit < 128; ++bit) {
    std::uint64_t& half = bit < 64 ? seal.high : seal.low;
    half = half << 1 | (root_text[start + 1 + bit] == '\t' ? 1 : 0);
  }
  if (!root_text.ends_with(line_for(seal))) return std::nullopt;
  root_text.resize(start);
  return seal;
}

bool is_litter(std::string_view name) {
  name.remove_prefix(name.rfind('/') + 1);
  return name == ".DS_Store" || name.starts_with("._") || name.starts_with(".nfs");
}

}  // namespace bw::io
