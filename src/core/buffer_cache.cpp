#include "core/buffer_cache.hpp"

#include <algorithm>
#include <bit>
#include <new>

#include "core/require.hpp"

namespace bw {
namespace {

constexpr std::size_t smallest_bytes = 128;
constexpr std::size_t largest_bytes = std::size_t{4} << 20;
constexpr std::size_t most_spare_bytes = std::size_t{32} << 20;

[[gnu::tls_model("initial-exec")]] thread_local BufferCache* this_threads = nullptr;

struct SizeClass {
  std::size_t index;
  std::size_t bytes;
};

// Eight classes for each doubling, so that at most an eighth is wasted.
SizeClass class_of(std::size_t bytes) {
  bytes = std::max(bytes, smallest_bytes);
  const std::size_t shift = std::bit_width(bytes - 1) - 4;
  const std::size_t eighths = ((bytes - 1) >> shift) + 1;  // from 9 to 16
  return {8 * (shift - 3) + eighths - 9, eighths << shift};
}

}  // namespace

BufferCache::BufferCache() {
  BW_REQUIRE(this_threads == nullptr);
  this_threads = this;
}

BufferCache::~BufferCache() {
  for (const std::vector<void*>& buffers : spare_) {
    for (void* buffer : buffers) ::operator delete(buffer);
  }
  this_threads = nullptr;
}

void* BufferCache::allocate(std::size_t& bytes) {
  BufferCache* cache = this_threads;
  if (cache == nullptr || bytes > largest_bytes) return ::operator new(bytes);
  const SizeClass size = class_of(bytes);
  bytes = size.bytes;
  std::vector<void*>& buffers = cache->spare_[size.index];
  if (buffers.empty()) return ::operator new(bytes);
  void* buffer = buffers.back();
  buffers.pop_back();
  cache->spare_bytes_ -= bytes;
  return buffer;
}

void BufferCache::free(void* memory, std::size_t bytes) {
  BufferCache* cache = this_threads;
  if (cache == nullptr || bytes > largest_bytes || class_of(bytes).bytes != bytes ||
      cache->spare_bytes_ + bytes > most_spare_bytes) {
    return ::operator delete(memory);
  }
  cache->spare_[class_of(bytes).index].push_back(memory);
  cache->spare_bytes_ += bytes;
}

}  // namespace bw
