#pragma once

#include "base/range_allocator.hpp"

namespace bw::io {

using Buffer = std::span<std::byte>;

// Hands out buffers from one range of memory, as RangeAllocator does. The caller does the locking.
class BufferArena {
 public:
  BufferArena(Buffer memory, NodePool& pool) : memory_(memory), ranges_(memory.size(), pool) {}

  // Both return an empty buffer if there is no room.
  Buffer reuse(std::size_t bytes);
  Buffer grow(std::size_t bytes);
  void free(Buffer buffer);  // which may be empty

  // Gives the pages of every gap back to the system.
  void trim();

  std::size_t capacity() const { return ranges_.capacity(); }
  std::size_t allocated_bytes() const { return ranges_.allocated_bytes(); }
  std::size_t extent() const { return ranges_.extent(); }

 private:
  Buffer memory_;
  RangeAllocator ranges_;
};

}  // namespace bw::io
