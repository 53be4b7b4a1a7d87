#pragma once

#include <atomic>
#include <blockwork/grid.hpp>
#include <memory>
#include <span>
#include <vector>

#include "io/huge_pages.hpp"

namespace bw::io {

// One step by which a writer turned a chunk's cells into its stored bytes.
struct Codec {
  enum class Kind : std::uint8_t {
    transpose,  // its parameters are the axes, in the order in which they are stored
    shuffle,    // its parameter is the size of an element
    // The chunk reaches beyond a surplus axis. Its parameters are the cells along the axes before
    // that, and along that one.
    padding,
    fletcher32,
    crc32c,
    zlib,
    gzip,
    zstd,
    blosc,
    lz4,  // a block that follows its decoded size, as numcodecs writes it
    bzip2,
    szip,   // its parameters are those of HDF5's filter
    delta,  // these four are of number_filters.hpp
    scaling,
    byte_swap,
    months,
  };
  Kind kind = Kind::zlib;
  std::vector<std::uint32_t> parameters{};
};

// By what factor the cells may have grown on their way through the codecs, before compression.
double growth_by(std::span<const Codec> codecs);

// Undoes the codecs, the last first, leaving out those whose bit is set in `skipped`, in which
// padding has none. `out` has the size of the chunk. Throws Malformed, with the reason, unless the
// result fills it exactly.
void decode_chunk(std::span<const Codec> codecs, std::uint32_t skipped, const Coords& chunk_shape,
                  std::span<const std::byte> stored, std::span<std::byte> out);

// Returns the bytes before the CRC-32C that ends them. Throws Malformed if it does not match.
std::span<const std::byte> verify_crc32c(std::span<const std::byte> bytes);

// Memory that a thread uses again for each chunk, since fresh pages cost more than decoding them.
class Scratch {
 public:
  std::span<std::byte> take(std::size_t bytes) {  // not zeroed; valid until the next call
    if (bytes > capacity_) {
      capacity_ = 0;
      data_.reset();
      data_ = std::make_unique_for_overwrite<std::byte[]>(bytes + bytes / 8);
      capacity_ = bytes + bytes / 8;
      advise_huge_pages({data_.get(), bytes});
    }
    return {data_.get(), bytes};
  }

  // Call when a chunk is done. Where memory is tight, a large buffer's pages go back to the system,
  // so that only the workers that are decoding have any.
  void finish();
  static void keep_at_most(std::size_t bytes) { max_kept_bytes_ = bytes; }

 private:
  static inline std::atomic<std::size_t> max_kept_bytes_ = SIZE_MAX;

  std::unique_ptr<std::byte[]> data_;
  std::size_t capacity_ = 0;
};

}  // namespace bw::io
