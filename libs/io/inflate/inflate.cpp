#include "io/inflate/inflate.hpp"

#include <libdeflate.h>

#include <blockwork/detail/simd.hpp>

#include "io/inflate/block_inflater.hpp"

namespace bw::io::deflate {
namespace {

constexpr std::uint32_t deflate_method = 8;

// Each compressed block costs a table and at least one round, which many short ones do not repay.
constexpr std::size_t free_blocks = 8;
constexpr std::size_t min_mean_block_bytes = 4096;  // when inflated

// RFC 1950
void skip_zlib_header(BitReader& in) {
  constexpr std::uint32_t max_window = 7;
  constexpr std::uint32_t has_dictionary = 0x20;
  const std::uint32_t first = in.take(8);
  const std::uint32_t flags = in.take(8);
  decline_unless(first % 16 == deflate_method && first / 16 <= max_window &&
                 (first << 8 | flags) % 31 == 0 && (flags & has_dictionary) == 0);
}

// RFC 1952, without any of the optional fields
void skip_gzip_header(BitReader& in) {
  constexpr std::uint32_t magic = 0x8B1F;
  constexpr std::size_t time_and_system_bits = 48;
  decline_unless(in.take(16) == magic && in.take(8) == deflate_method && in.take(8) == 0);
  in.skip(time_and_system_bits);
}

void copy_stored_block(BitReader& in, Output& out) {
  in.skip_to_byte();
  const std::uint32_t count = in.take(16);
  decline_unless((count ^ in.take(16)) == 0xFFFF && count <= out.end - out.next);
  const auto* bytes = reinterpret_cast<const std::uint8_t*>(in.rest().data());
  in.skip(std::size_t{count} * 8);
  out.next = std::copy_n(bytes, count, out.next);
}

// Returns the checksum, which takes in each block while that is still in the processor's cache.
std::uint32_t inflate_blocks(BitReader& in, Frame frame, Output& out) {
  enum Type : std::uint8_t { stored, fixed, dynamic };
  BlockInflater inflater(in, out);
  std::uint32_t checksum = frame == Frame::zlib ? 1 : 0;
  std::size_t blocks = 0;
  for (bool is_last = false; !is_last;) {
    const std::uint8_t* first = out.next;
    is_last = in.take(1) != 0;
    if (const std::uint32_t type = in.take(2); type == stored) {
      copy_stored_block(in, out);
    } else {
      decline_unless(type <= dynamic &&
                     ++blocks <= free_blocks + (out.next - out.begin) / min_mean_block_bytes);
      inflater.inflate(type == fixed ? BlockCodes::fixed() : BlockCodes::read(in));
    }
    if (out.next == first) continue;
    checksum = frame == Frame::zlib ? libdeflate_adler32(checksum, first, out.next - first)
                                    : libdeflate_crc32(checksum, first, out.next - first);
  }
  return checksum;
}

}  // namespace

// It has been timed only with AVX2 and AVX-512.
bool pays_off(std::size_t stored_bytes) {
  constexpr std::size_t min_bytes = 64 << 10;
  return stored_bytes >= min_bytes && detail::instruction_set >= detail::InstructionSet::avx2;
}

std::optional<std::size_t> try_inflate(std::span<const std::byte> in, Frame frame,
                                       std::span<std::byte> out) try {
  BitReader reader(in);
  frame == Frame::zlib ? skip_zlib_header(reader) : skip_gzip_header(reader);
  auto* const begin = reinterpret_cast<std::uint8_t*>(out.data());
  Output output{begin, begin, begin + out.size()};
  const std::uint32_t checksum = inflate_blocks(reader, frame, output);
  const std::size_t size = output.next - begin;
  reader.skip_to_byte();
  if (frame == Frame::zlib) {
    decline_unless(__builtin_bswap32(reader.take(32)) == checksum);
  } else {
    decline_unless(reader.take(32) == checksum && reader.take(32) == size);
  }
  return size;
} catch (const Declined&) {
  return std::nullopt;
}

}  // namespace bw::io::deflate
