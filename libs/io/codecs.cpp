#include "io/codecs.hpp"

#include <blosc.h>
#include <bzlib.h>
#include <isa-l/crc.h>
#include <isa-l/igzip_lib.h>
#include <libdeflate.h>
#include <sys/mman.h>
#include <unistd.h>
#include <zstd.h>

extern "C" {
#include <szlib.h>
}

#include <array>
#include <blockwork/detail/simd.hpp>
#include <blockwork/errors.hpp>
#include <climits>
#include <cstring>

#include "io/blosc_lz4.hpp"
#include "io/data_type.hpp"
#include "io/inflate/inflate.hpp"
#include "io/lz4_block.hpp"
#include "io/number_filters.hpp"
#include "io/reorder.hpp"
#include "io/unshuffle.hpp"
#include "io/zstd/frame.hpp"

namespace bw::io {
namespace {

using In = std::span<const std::byte>;
using Out = std::span<std::byte>;

constexpr std::size_t checksum_bytes = 4;

void require(bool condition, const char* otherwise) {
  if (!condition) throw Malformed(otherwise);
}

const char* chars(In bytes) { return reinterpret_cast<const char*>(bytes.data()); }
char* chars(Out bytes) { return reinterpret_cast<char*>(bytes.data()); }

std::uint32_t word_at(In bytes, std::size_t offset) {
  require(bytes.size() >= 4 && offset <= bytes.size() - 4, "it is too short");
  return little_endian({chars(bytes) + offset, 4});
}

In verify_fletcher32(In bytes) {
  const std::uint32_t stored = word_at(bytes, bytes.size() - checksum_bytes);
  const In data = bytes.first(bytes.size() - checksum_bytes);
  // The sums are modulo 65535, where a multiple that is not zero is written as 65535.
  const auto fold = [](std::uint64_t sum) { return sum == 0 ? 0 : (sum - 1) % 65535 + 1; };
  constexpr std::size_t fold_interval = 1 << 16;
  std::uint64_t low = 0;
  std::uint64_t high = 0;
  for (std::size_t i = 0; i < data.size();) {
    for (const std::size_t end = std::min(i + fold_interval, data.size()); i < end; i += 2) {
      low += static_cast<unsigned>(data[i]) << 8;
      if (i + 1 < end) low += static_cast<unsigned>(data[i + 1]);
      high += low;
    }
    low = fold(low);
    high = fold(high);
  }
  require((high << 16 | low) == stored, "its Fletcher-32 checksum is wrong");
  return data;
}

// Each of these returns the number of bytes that it wrote.

std::size_t inflate(In in, Out out, bool is_gzip) {
  if (deflate::pays_off(in.size())) {
    const auto frame = is_gzip ? deflate::Frame::gzip : deflate::Frame::zlib;
    if (const std::optional size = deflate::try_inflate(in, frame, out)) return *size;
  }
  thread_local const std::unique_ptr<libdeflate_decompressor, void (*)(libdeflate_decompressor*)>
      inflater(libdeflate_alloc_decompressor(), libdeflate_free_decompressor);
  if (!inflater) throw std::bad_alloc();
  std::size_t size = 0;
  const auto call = is_gzip ? libdeflate_gzip_decompress : libdeflate_zlib_decompress;
  require(call(inflater.get(), in.data(), in.size(), out.data(), out.size(), &size) ==
              LIBDEFLATE_SUCCESS,
          "it does not inflate");
  return size;
}

std::size_t decompress_zstd(In in, Out out) {
  if (detail::instruction_set >= detail::InstructionSet::avx2) {  // It has been timed only there.
    if (const std::optional size = zstd::try_decompress(in, out)) return *size;
  }
  thread_local const std::unique_ptr<ZSTD_DCtx, std::size_t (*)(ZSTD_DCtx*)> context(
      ZSTD_createDCtx(), ZSTD_freeDCtx);
  if (!context) throw std::bad_alloc();
  const std::size_t size =
      ZSTD_decompressDCtx(context.get(), out.data(), out.size(), in.data(), in.size());
  require(ZSTD_isError(size) == 0, "it does not decompress with zstd");
  return size;
}

std::size_t decompress_blosc(In in, Out out) {
  constexpr std::size_t stored_size_offset = 12;
  const std::size_t stored = word_at(in, stored_size_offset);
  std::size_t size = 0;
  require(stored <= in.size() && blosc_cbuffer_validate(in.data(), stored, &size) == 0 &&
              size <= out.size(),
          "its Blosc header is wrong");
  if (try_decode_blosc_lz4(in, out.first(size))) return size;
  require(blosc_decompress_ctx(in.data(), out.data(), size, 1) == static_cast<int>(size),
          "it does not decompress with Blosc");
  return size;
}

std::size_t decompress_lz4(In in, Out out) {
  const std::size_t size = word_at(in, 0);
  require(size <= out.size() && decode_lz4(in.subspan(4), out.first(size)),
          "it does not decompress with LZ4");
  return size;
}

std::size_t decompress_bzip2(In in, Out out) {
  auto size = static_cast<unsigned>(std::min<std::size_t>(out.size(), UINT_MAX));
  require(BZ2_bzBuffToBuffDecompress(chars(out), &size, const_cast<char*>(chars(in)), in.size(), 0,
                                     0) == BZ_OK,
          "it does not decompress with bzip2");
  return size;
}

std::size_t decompress_szip(In in, Out out, std::span<const std::uint32_t> parameters) {
  require(parameters.size() == 4, "its szip parameters are wrong");
  SZ_com_t settings{.options_mask = static_cast<int>(parameters[0]),
                    .bits_per_pixel = static_cast<int>(parameters[2]),
                    .pixels_per_block = static_cast<int>(parameters[1]),
                    .pixels_per_scanline = static_cast<int>(parameters[3])};
  // These sizes in the header are checked here, since the library trusts them.
  const std::size_t expected = word_at(in, 0);
  require(parameters[1] >= 2 && parameters[1] <= SZ_MAX_PIXELS_PER_BLOCK &&
              parameters[1] % 2 == 0 && parameters[3] >= 1 &&
              parameters[3] <= SZ_MAX_PIXELS_PER_SCANLINE &&
              (parameters[2] == 8 || parameters[2] == 16 || parameters[2] == 32 ||
               parameters[2] == 64) &&
              expected > 0 && expected <= out.size(),
          "its szip parameters are wrong");
  std::size_t size = expected;
  require(SZ_BufftoBuffDecompress(out.data(), &size, in.data() + 4, in.size() - 4, &settings) ==
                  SZ_OK &&
              size == expected,
          "it does not decompress with szip");
  return size;
}

std::size_t remove_padding(In in, Out out, std::span<const std::uint32_t> parameters) {
  require(parameters.size() == 2 && parameters[0] > 0 && parameters[1] > 0, "it has no cells");
  const std::size_t slabs = parameters[0];
  const std::size_t kept_bytes = in.size() / slabs / parameters[1];
  require(kept_bytes * slabs * parameters[1] == in.size() && kept_bytes * slabs <= out.size(),
          "it has the wrong size");
  for (std::size_t i = 0; i < slabs && kept_bytes > 0; ++i)
    std::memcpy(&out[i * kept_bytes], &in[i * kept_bytes * parameters[1]], kept_bytes);
  return kept_bytes * slabs;
}

// Returns the decoded bytes, which are a part of `in` or of `out`.
In undo(const Codec& codec, const Coords& chunk_shape, In in, Out out) {
  using enum Codec::Kind;
  switch (codec.kind) {
    case fletcher32:
      return verify_fletcher32(in);
    case crc32c:
      return verify_crc32c(in);
    case transpose:
      require(in.size() == out.size(), "it has the wrong size");
      untranspose(in, chunk_shape, codec.parameters, out);
      return out;
    case shuffle:
      require(in.size() <= out.size() && !codec.parameters.empty(), "it has the wrong size");
      unshuffle(in, codec.parameters[0], out);
      return out.first(in.size());
    case padding:
      return out.first(remove_padding(in, out, codec.parameters));
    case zlib:
    case gzip:
      return out.first(inflate(in, out, codec.kind == gzip));
    case zstd:
      return out.first(decompress_zstd(in, out));
    case blosc:
      return out.first(decompress_blosc(in, out));
    case lz4:
      return out.first(decompress_lz4(in, out));
    case bzip2:
      return out.first(decompress_bzip2(in, out));
    case szip:
      return out.first(decompress_szip(in, out, codec.parameters));
    case delta:
    case scaling:
    case byte_swap:
    case months:
      return out.first(undo_number_filter(codec, in, out));
  }
  throw Malformed("its codec is unknown");
}

bool is_checksum(const Codec& codec) {
  return codec.kind == Codec::Kind::fletcher32 || codec.kind == Codec::Kind::crc32c;
}

// A small chunk's second buffer stays in the processor's cache. A large one's costs fresh pages.
bool is_undone_in_place(const Codec& codec, std::size_t chunk_bytes) {
  constexpr std::size_t min_bytes = 4 << 20;
  constexpr std::uint32_t max_element_bytes = 16;
  return codec.kind == Codec::Kind::shuffle && chunk_bytes >= min_bytes &&
         !codec.parameters.empty() && codec.parameters[0] <= max_element_bytes;
}

}  // namespace

In verify_crc32c(In bytes) {
  const std::uint32_t stored = word_at(bytes, bytes.size() - checksum_bytes);
  const In data = bytes.first(bytes.size() - checksum_bytes);
  std::uint32_t crc = UINT32_MAX;
  for (In rest = data; !rest.empty();) {
    const std::size_t step = std::min<std::size_t>(rest.size(), 1 << 30);
    crc = crc32_iscsi(reinterpret_cast<unsigned char*>(const_cast<std::byte*>(rest.data())),
                      static_cast<int>(step), crc);
    rest = rest.subspan(step);
  }
  require(~crc == stored, "its CRC-32C checksum is wrong");
  return data;
}

double growth_by(std::span<const Codec> codecs) {
  double growth = 1;
  for (const Codec& codec : codecs) {
    if (codec.kind == Codec::Kind::scaling) growth *= growth_by_scaling(codec);
    if (codec.kind == Codec::Kind::padding && codec.parameters.size() == 2)
      growth *= std::max(codec.parameters.back(), 1U);
  }
  return growth;
}

void decode_chunk(std::span<const Codec> codecs, std::uint32_t skipped, const Coords& chunk_shape,
                  In stored, Out out) {
  std::vector<const Codec*> applied;
  for (const Codec& codec : codecs) {
    const bool has_bit = codec.kind != Codec::Kind::padding;
    if (!has_bit || (skipped & 1) == 0) applied.push_back(&codec);
    if (has_bit) skipped >>= 1;
  }
  const std::size_t most_bytes = out.size() * static_cast<std::size_t>(growth_by(codecs));
  const Codec* last_step = nullptr;
  if (!applied.empty() && is_undone_in_place(*applied.front(), out.size())) {
    last_step = applied.front();
    applied.erase(applied.begin());
  }
  thread_local std::array<Scratch, 2> scratch;
  std::size_t turn = 0;
  for (std::size_t i = applied.size(); i-- > 0;) {
    const Codec& codec = *applied[i];
    Out target = out;
    if (i > 0 && !is_checksum(codec)) {
      // What an earlier codec made of the cells may be a little larger than they are.
      const std::size_t room = most_bytes + most_bytes / 64 + 1024;
      target = scratch[turn++ % 2].take(codec.kind == Codec::Kind::transpose ? out.size() : room);
    }
    stored = undo(codec, chunk_shape, stored, target);
  }
  require(stored.size() == out.size(), "it has the wrong size");
  if (stored.data() != out.data()) std::memcpy(out.data(), stored.data(), out.size());
  if (last_step != nullptr) unshuffle_in_place(out, last_step->parameters[0]);
  for (Scratch& one : scratch) one.finish();
}

void Scratch::finish() {
  if (capacity_ <= max_kept_bytes_) return;
  const auto page_bytes = static_cast<std::size_t>(sysconf(_SC_PAGESIZE));
  void* pages = data_.get();
  std::size_t bytes = capacity_;
  if (std::align(page_bytes, page_bytes, pages, bytes) != nullptr)
    madvise(pages, bytes / page_bytes * page_bytes, MADV_DONTNEED);
}

}  // namespace bw::io
