#pragma once

// Reads files to find their checksums.

#include <sys/stat.h>

#include "io/output/checksum.hpp"
#include "io/output/destination.hpp"

namespace bw::io {

struct FileToRead {
  fs::path path;
  std::uint64_t size = 0;
  std::uint64_t offset = 0;
};

inline constexpr std::uint64_t checked_range_bytes = 4 << 20;  // that one thread takes at a time

// The checksums of `size` bytes of each file, or of fewer where a file is shorter. Gives
// nothing if a read fails, and then errno says why. It uses several threads, and follows no link.
std::optional<std::vector<Checksum>> checksums_of_files(const Destination& destination,
                                                        std::span<const FileToRead> files);

// What a CheckedFile keeps to notice a later write. It is empty if the file cannot be found.
std::string size_and_time(const fs::path& file);
std::string size_and_time(const struct stat& about);
std::string size_and_time(std::uint64_t size, const timespec& modified);

}  // namespace bw::io
