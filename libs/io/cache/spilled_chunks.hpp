#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

namespace bw::io {

// The file on a machine's local disk that holds decoded chunks for which its memory has no room.
// Any part of a chunk can be read back by itself. The file is never synced, and a write that the
// disk loses is reported to nobody, so every page has a checksum. Any thread may use it.
class SpilledChunks {
 public:
  struct Place {
    std::size_t offset = 0;  // of room_for(chunk_bytes) bytes
    std::size_t chunk_bytes = 0;
    std::uint32_t seed = 0;  // of the checksums, and other than that of any chunk that was there
  };

  explicit SpilledChunks(int descriptor) : descriptor_(descriptor) {}  // which stays the caller's

  static std::size_t room_for(std::size_t chunk_bytes);

  // Both return false if the disk fails. The chunk can then be decoded again.
  bool write(const Place& place, std::span<const std::byte> cells) const;
  bool read(const Place& place, std::size_t first_byte, std::span<std::byte> out) const;

 private:
  int descriptor_;
};

}  // namespace bw::io
