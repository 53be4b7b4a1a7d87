#include "io/cache/buffer_arena.hpp"

#include <sys/mman.h>
#include <unistd.h>

#include <cstdint>

namespace bw::io {
namespace {

// Two buffers never share a line of the processor's cache.
std::size_t padded(std::size_t bytes) { return (bytes + 63) / 64 * 64; }

void discard_whole_pages(Buffer buffer) {
  const auto page = static_cast<std::uintptr_t>(sysconf(_SC_PAGESIZE));
  const auto address = reinterpret_cast<std::uintptr_t>(buffer.data());
  const std::uintptr_t first = (address + page - 1) / page * page;
  const std::uintptr_t end = (address + buffer.size()) / page * page;
  if (first >= end) return;
  // MADV_REMOVE works only on shared memory, and MADV_DONTNEED frees only private memory.
  void* pages = reinterpret_cast<void*>(first);
  if (madvise(pages, end - first, MADV_REMOVE) != 0) madvise(pages, end - first, MADV_DONTNEED);
}

}  // namespace

Buffer BufferArena::reuse(std::size_t bytes) {
  const std::optional<std::size_t> offset = ranges_.reuse(padded(bytes));
  return offset ? memory_.subspan(*offset, bytes) : Buffer();
}

Buffer BufferArena::grow(std::size_t bytes) {
  const std::optional<std::size_t> offset = ranges_.grow(padded(bytes));
  return offset ? memory_.subspan(*offset, bytes) : Buffer();
}

void BufferArena::free(Buffer buffer) {
  if (!buffer.empty()) ranges_.free(buffer.data() - memory_.data(), padded(buffer.size()));
}

void BufferArena::trim() {
  for (const auto& [offset, bytes] : ranges_.gaps())
    discard_whole_pages(memory_.subspan(offset, bytes));
  ranges_.shrink();
}

}  // namespace bw::io
