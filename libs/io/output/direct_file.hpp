#pragma once

#include "io/output/files.hpp"

namespace bw::io {

inline constexpr std::size_t page_bytes = 4096;

// The `size` bytes of `room` that are aligned as `offset` is. `room` must be a page longer.
std::span<char> align_for_direct(std::span<char> room, std::uint64_t offset, std::size_t size);

// Writes to an open file with O_DIRECT, which saves the processor the work of the page cache.
// Partial pages, and whatever the file system refuses, are written in the ordinary way.
class DirectFile {
 public:
  explicit DirectFile(const OpenFile& file) : file_(file) {}  // `file` must outlive this

  // `data` should come from align_for_direct. Threads may call it at once. The file still needs its
  // sync().
  void write(std::uint64_t offset, std::string_view data) const;

 private:
  const OpenFile& file_;
  mutable std::mutex mutex_;  // for the flags of its descriptor
};

}  // namespace bw::io
