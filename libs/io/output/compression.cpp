#include "io/output/compression.hpp"

#include <blosc.h>
#include <libdeflate.h>
#include <lz4.h>
#include <zstd.h>

#include <blockwork/errors.hpp>
#include <blockwork/kernel.hpp>
#include <memory>
#include <vector>

namespace bw::io {
namespace {

// Room for a result whose size is not known yet. It is used again and again, since fresh pages cost
// as much as compressing.
char* scratch(std::size_t bytes) {
  thread_local std::vector<char> room;
  if (room.size() < bytes) room.resize(bytes);
  return room.data();
}

template <class T, class Freed>
std::unique_ptr<T, Freed (*)(T*)> owned(T* made, Freed (*free)(T*)) {
  if (made == nullptr) throw std::bad_alloc();
  return {made, free};
}

// Among digits or numbers, short or distant matches save little, and each costs time at both ends.
ZSTD_CCtx* quick_compressor() {
  thread_local const auto context = owned(ZSTD_createCCtx(), ZSTD_freeCCtx);
  ZSTD_CCtx_reset(context.get(), ZSTD_reset_session_only);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_compressionLevel, 1);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_minMatch, 7);
  ZSTD_CCtx_setParameter(context.get(), ZSTD_c_hashLog, 10);
  return context.get();
}

template <std::size_t ValueBytes>
[[gnu::always_inline]] inline void shuffle(const std::byte* __restrict values, std::size_t count,
                                           std::byte* __restrict out) {
  for (std::size_t i = 0; i < count; ++i) {
    for (std::size_t byte = 0; byte < ValueBytes; ++byte) {
      out[byte * count + i] = values[i * ValueBytes + byte];
    }
  }
}

BW_KERNEL void shuffle(const std::byte* values, std::size_t count, std::size_t value_bytes,
                       std::byte* out) {
  if (value_bytes == 8) return shuffle<8>(values, count, out);
  if (value_bytes == 4) return shuffle<4>(values, count, out);
  if (value_bytes == 2) return shuffle<2>(values, count, out);
  for (std::size_t i = 0; i < count * value_bytes; ++i) {
    out[i % value_bytes * count + i / value_bytes] = values[i];
  }
}

Bytes blosc(std::span<const std::byte> values, std::size_t value_bytes, int shuffling,
            const char* codec, std::size_t block_bytes) {
  const std::size_t room = values.size() + BLOSC_MAX_OVERHEAD;
  char* const out = scratch(room);
  const int size = blosc_compress_ctx(blosc_level, shuffling, value_bytes, values.size(),
                                      values.data(), out, room, codec, block_bytes, 1);
  if (size <= 0) throw JobFailed("Blosc cannot compress a chunk of the output");
  return Bytes::copy_of({out, static_cast<std::size_t>(size)});
}

}  // namespace

// The first byte tells the codec.
Bytes compress_text(std::string_view text, Spare spare) {
  const std::size_t room = ZSTD_compressBound(text.size()) + LZ4_COMPRESSBOUND(0);
  char* const out = scratch(1 + room);
  out[0] = static_cast<char>(spare);
  if (spare == Spare::time) {
    const int size = LZ4_compress_default(text.data(), out + 1, static_cast<int>(text.size()),
                                          static_cast<int>(room));
    if (size <= 0) throw JobFailed("LZ4 cannot compress a piece of the output");
    return Bytes::copy_of({out, 1 + static_cast<std::size_t>(size)});
  }
  const std::size_t size =
      ZSTD_compress2(quick_compressor(), out + 1, room, text.data(), text.size());
  if (ZSTD_isError(size) != 0) throw JobFailed(ZSTD_getErrorName(size));
  return Bytes::copy_of({out, 1 + size});
}

void decompress_text(const Bytes& compressed, std::span<std::byte> out) {
  thread_local const auto context = owned(ZSTD_createDCtx(), ZSTD_freeDCtx);
  const std::string_view in = compressed.text().substr(1);
  const std::size_t size =
      static_cast<Spare>(compressed.text()[0]) == Spare::time
          ? LZ4_decompress_safe(in.data(), reinterpret_cast<char*>(out.data()),
                                static_cast<int>(in.size()), static_cast<int>(out.size()))
          : ZSTD_decompressDCtx(context.get(), out.data(), out.size(), in.data(), in.size());
  if (size != out.size()) throw Malformed("a piece of the output cannot be decompressed");
}

// Shuffling leaves one plane for each byte of a value. If each plane is one of zstd's own blocks,
// those that are noise are passed over quickly, and the others get a code of their own.
Bytes blosc_encode(std::span<const std::byte> values, std::size_t value_bytes, Spare spare) {
  return blosc(values, value_bytes, BLOSC_SHUFFLE, spare == Spare::time ? "lz4" : "zstd",
               value_bytes * ZSTD_BLOCKSIZE_MAX);
}

// Blosc's own blocks are too short to hold a row and the one before it, which it mostly repeats.
Bytes blosc_encode_runs(std::span<const std::byte> values, std::size_t value_bytes) {
  return blosc(values, value_bytes, BLOSC_NOSHUFFLE, "lz4", values.size());
}

void blosc_decode(const Bytes& encoded, std::span<std::byte> out) {
  if (blosc_decompress_ctx(encoded.data(), out.data(), out.size(), 1) != std::ssize(out)) {
    throw Malformed("a piece of the output cannot be decompressed");
  }
}

// Each plane ends a block, as for Blosc, unless it is so short that its code would cost too much.
std::string_view shuffle_and_compress(std::string_view values, std::size_t value_bytes) {
  constexpr std::size_t min_block_bytes = 512;
  const std::size_t plane_bytes = values.size() / value_bytes;
  const std::size_t room = value_bytes * ZSTD_compressBound(plane_bytes);
  char* const shuffled = scratch(values.size() + room);
  if (value_bytes > 1) {
    shuffle(reinterpret_cast<const std::byte*>(values.data()), plane_bytes, value_bytes,
            reinterpret_cast<std::byte*>(shuffled));
  }
  ZSTD_CCtx* const context = quick_compressor();
  ZSTD_CCtx_setPledgedSrcSize(context, values.size());
  ZSTD_inBuffer in{value_bytes > 1 ? shuffled : values.data(), 0, 0};
  ZSTD_outBuffer out{shuffled + values.size(), room, 0};
  do {
    in.size += plane_bytes < min_block_bytes ? values.size() : plane_bytes;
    const ZSTD_EndDirective end = in.size < values.size() ? ZSTD_e_flush : ZSTD_e_end;
    if (ZSTD_compressStream2(context, &out, &in, end) != 0) {
      throw JobFailed("Zstandard cannot compress a page of the output");
    }
  } while (in.size < values.size());
  return {shuffled + values.size(), out.pos};
}

Bytes shuffle_and_deflate(std::span<const std::byte> values, std::size_t value_bytes) {
  thread_local const auto compressor =
      owned(libdeflate_alloc_compressor(deflate_level), libdeflate_free_compressor);
  const std::size_t room = libdeflate_zlib_compress_bound(compressor.get(), values.size());
  char* const shuffled = scratch(values.size() + room);
  char* const out = shuffled + values.size();
  shuffle(values.data(), values.size() / value_bytes, value_bytes,
          reinterpret_cast<std::byte*>(shuffled));
  return Bytes::copy_of(
      {out, libdeflate_zlib_compress(compressor.get(), shuffled, values.size(), out, room)});
}

}  // namespace bw::io
