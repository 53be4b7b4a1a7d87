#pragma once

#include <array>
#include <cstddef>
#include <vector>

namespace bw {

// While one exists, the buffers of Bytes that its thread frees are kept for that thread to use
// again, the most recent first: a worker makes and drops millions of letters of a few sizes, and a
// buffer that was just read is still in the processor's cache.
class BufferCache {
 public:
  BufferCache();
  ~BufferCache();
  BufferCache(const BufferCache&) = delete;
  BufferCache& operator=(const BufferCache&) = delete;

  // These work on any thread. allocate() may round `bytes` up, and free() takes that figure.
  static void* allocate(std::size_t& bytes);
  static void free(void* memory, std::size_t bytes);

 private:
  static constexpr std::size_t size_classes = 8 * 16;

  std::array<std::vector<void*>, size_classes> spare_;
  std::size_t spare_bytes_ = 0;
};

}  // namespace bw
