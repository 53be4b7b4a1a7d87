#include "io/blosc_lz4.hpp"

#include <array>
#include <cstring>
#include <optional>

#include "io/codecs.hpp"
#include "io/interleave.hpp"
#include "io/lz4_block.hpp"
#include "io/unshuffle.hpp"

namespace bw::io {
namespace {

using In = std::span<const std::byte>;
using Out = std::span<std::byte>;

// The offset of each block follows it. A block is a series of pieces, each after its stored size.
struct Header {
  std::uint8_t version;
  std::uint8_t lz4_version;
  std::uint8_t flags;
  std::uint8_t element_bytes;
  std::uint32_t decoded_bytes;
  std::uint32_t block_bytes;
  std::uint32_t stored_bytes;

  // Blosc keeps a block with shorter planes in one piece.
  bool is_usual() const {
    constexpr std::uint8_t shuffled_and_split_for_lz4 = 0x21;
    constexpr std::uint32_t min_plane_bytes = 128;
    constexpr std::uint32_t max_block_bytes = 4 << 20;
    return version == 2 && lz4_version == 1 && flags == shuffled_and_split_for_lz4 &&
           (element_bytes == 2 || element_bytes == 4 || element_bytes == 8) &&
           block_bytes % element_bytes == 0 && block_bytes / element_bytes >= min_plane_bytes &&
           block_bytes <= std::min(max_block_bytes, decoded_bytes) && stored_bytes <= INT32_MAX;
  }
};

template <class T>
std::optional<T> take(In& bytes) {
  if (bytes.size() < sizeof(T)) return std::nullopt;
  T value;
  std::memcpy(&value, bytes.data(), sizeof value);
  bytes = bytes.subspan(sizeof value);
  return value;
}

// Returns where the piece's bytes are, which is in `room` unless they were stored; or null.
const std::byte* take_piece(In& block, Out room) {
  const std::optional size = take<std::uint32_t>(block);
  if (!size || *size > block.size()) return nullptr;
  const std::byte* stored = block.data();
  block = block.subspan(*size);
  if (*size == room.size()) return stored;
  return decode_lz4({stored, *size}, room) ? room.data() : nullptr;
}

bool decode_block(const Header& header, In block, Out room, Out out) {
  if (out.size() < header.block_bytes) {  // A shorter last block is one piece.
    const std::byte* shuffled = take_piece(block, room.first(out.size()));
    if (shuffled != nullptr) unshuffle({shuffled, out.size()}, header.element_bytes, out);
    return shuffled != nullptr;
  }
  const std::size_t count = out.size() / header.element_bytes;
  std::array<const std::byte*, 8> planes{};
  for (std::size_t byte = 0; byte < header.element_bytes; ++byte) {
    planes[byte] = take_piece(block, room.subspan(byte * count, count));
    if (planes[byte] == nullptr) return false;
  }
  interleave(std::span(planes).first(header.element_bytes), count, out.data(),
             header.decoded_bytes >= min_cold_bytes);
  return true;
}

}  // namespace

bool try_decode_blosc_lz4(In in, Out out) {
  In offsets = in;
  const std::optional header = take<Header>(offsets);
  if (!header || !header->is_usual() || header->decoded_bytes != out.size() ||
      header->stored_bytes > in.size()) {
    return false;
  }
  in = in.first(header->stored_bytes);
  thread_local Scratch scratch;
  const Out room = scratch.take(header->block_bytes);
  while (!out.empty()) {
    const Out part = out.first(std::min(out.size(), room.size()));
    const std::optional offset = take<std::uint32_t>(offsets);
    if (!offset || *offset > in.size() || !decode_block(*header, in.subspan(*offset), room, part)) {
      break;
    }
    out = out.subspan(part.size());
  }
  scratch.finish();
  return out.empty();
}

}  // namespace bw::io
