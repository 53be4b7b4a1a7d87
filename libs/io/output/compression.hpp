#pragma once

// The codecs of the output. Any thread may call them.

#include <blockwork/bytes.hpp>

namespace bw::io {

// What the way to a table's one writer is short of. A replica's link and store cost it more than
// Zstandard does. Reading from shared storage costs it less, so there LZ4 is used.
enum class Spare : std::uint8_t { bytes, time };

// Compresses the text of a CSV for its way to the writer, and restores it there. `out` has the size
// of the text.
Bytes compress_text(std::string_view text, Spare spare = Spare::bytes);
void decompress_text(const Bytes& compressed, std::span<std::byte> out);

// Blosc, with a byte shuffle and Zstandard: a chunk of a Zarr store.
inline constexpr int blosc_level = 1;
Bytes blosc_encode(std::span<const std::byte> values, std::size_t value_bytes,
                   Spare spare = Spare::bytes);
// With LZ4 and no shuffle, for a chunk of a sparse field that compress_runs() has declined.
Bytes blosc_encode_runs(std::span<const std::byte> values, std::size_t value_bytes);
void blosc_decode(const Bytes& encoded, std::span<std::byte> out);

// One frame of Zstandard: a page of Parquet. It is valid until this thread next calls a codec.
std::string_view shuffle_and_compress(std::string_view values, std::size_t value_bytes);

// HDF5's shuffle and deflate filters: a chunk of a NetCDF file. Every reader has these.
inline constexpr int deflate_level = 1;
Bytes shuffle_and_deflate(std::span<const std::byte> values, std::size_t value_bytes);

}  // namespace bw::io
