// The input is a count of codecs, five bytes for each, and then a stored chunk of 8 x 32 floats.

#include <blosc.h>
#include <libdeflate.h>
#include <lz4.h>
#include <zstd.h>

#include "input_target.hpp"

namespace bw::fuzz {
namespace {

using Kind = io::Codec::Kind;
constexpr std::size_t chunk_bytes = 1024;
constexpr std::size_t codec_bytes = 5;  // its kind, and four parameters

}  // namespace

std::vector<Bytes> seeds() {
  std::string cells;
  while (cells.size() < chunk_bytes) cells += little_endian_bytes(cells.size() / 16, 4);
  std::vector<Bytes> inputs;
  std::string out(2 * chunk_bytes, '\0');
  const auto add = [&](const std::vector<Kind>& kinds, const std::string& stored) {
    std::string input(1, static_cast<char>(kinds.size()));
    for (const Kind kind : kinds) input += static_cast<char>(kind) + little_endian_bytes(4, 4);
    inputs.push_back(Bytes::copy_of(input + stored));
  };
  libdeflate_compressor* deflater = libdeflate_alloc_compressor(1);
  const auto deflate = [&](auto call) {
    return out.substr(0, call(deflater, cells.data(), chunk_bytes, out.data(), out.size()));
  };
  add({Kind::shuffle, Kind::zlib}, deflate(libdeflate_zlib_compress));
  add({Kind::transpose, Kind::gzip}, deflate(libdeflate_gzip_compress));
  libdeflate_free_compressor(deflater);
  add({Kind::zstd},
      out.substr(0, ZSTD_compress(out.data(), out.size(), cells.data(), chunk_bytes, 1)));
  add({Kind::blosc}, out.substr(0, blosc_compress_ctx(5, 1, 4, chunk_bytes, cells.data(),
                                                      out.data(), out.size(), "lz4", 0, 1)));
  const int size = LZ4_compress_default(cells.data(), out.data(), chunk_bytes, 2 * chunk_bytes);
  add({Kind::lz4}, little_endian_bytes(chunk_bytes, 4) + out.substr(0, size));
  add({Kind::fletcher32}, std::string(chunk_bytes + 4, '\0'));
  return inputs;
}

bool parse(const Bytes& input) {
  std::span<const std::byte> rest(input.data(), input.size());
  if (rest.empty()) return false;
  std::vector<io::Codec> codecs(static_cast<std::size_t>(rest[0]) % 4);
  if (rest.size() < 1 + codecs.size() * codec_bytes) return false;
  rest = rest.subspan(1);
  for (io::Codec& codec : codecs) {
    codec.kind = static_cast<Kind>(rest[0]);
    for (const std::byte value : rest.subspan(1, 4)) {
      codec.parameters.push_back(static_cast<std::uint32_t>(value));
    }
    if (codec.kind == Kind::transpose) codec.parameters = {1, 0};  // the formats check these
    rest = rest.subspan(codec_bytes);
  }
  // Buffers of their own, so that the sanitizer sees every overrun.
  const std::vector<std::byte> stored(rest.begin(), rest.end());
  std::vector<std::byte> cells(chunk_bytes);
  try {
    io::decode_chunk(codecs, 0, {8, 32}, stored, cells);
    return true;
  } catch (const Malformed&) {
    return false;
  }
}

}  // namespace bw::fuzz
