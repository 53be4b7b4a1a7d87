#pragma once

// A pack is a file of blobs, each behind a header that gives its hash, length and checksum. It has
// no index and no trailer, so whatever part of it is intact can be read.

#include <span>

#include "core/blob.hpp"
#include "storage/file.hpp"

namespace bw::storage {

inline constexpr std::string_view pack_prefix = "pack-";
inline constexpr std::uint64_t pack_header_bytes = 48;

// Where a header says that a blob lies.
struct Extent {
  Hash hash;
  std::uint64_t offset = 0;
  std::uint64_t bytes = 0;
  std::uint64_t checksum = 0;  // the blob's
};

// The numbers of the packs in `dir`, oldest first.
std::vector<std::uint64_t> packs_in(const Path& dir);
std::optional<std::vector<std::uint64_t>> try_to_list_packs(const Path& dir);  // nothing on error

// Every extent that has a sound header and ends inside the file, from offset `start` on. Contents
// are not checked. What cannot be read is passed over, and then `is_whole` is set to false.
std::vector<Extent> scan_pack(const File& pack, std::uint64_t start = 0, bool* is_whole = nullptr);

// Reads a blob. Returns nothing unless the content matches the checksum.
std::optional<Bytes> read_extent(const File& pack, const Extent& extent);

// Writes at `offset`, the end of the pack, and starts the writeback. A failure may leave a partly
// written blob there.
std::optional<std::vector<Extent>> append_to_pack(const File& pack, std::uint64_t offset,
                                                  std::span<const Blob> blobs);

}  // namespace bw::storage
