#include "core/buffer_cache.hpp"

#include <sys/mman.h>

#include <memory>
#include <system_error>
#include <thread>

#include "base/require.hpp"

namespace bw {

BufferCache::BufferCache() {
  BW_REQUIRE(current_ == nullptr);
  current_ = this;
}

BufferCache::~BufferCache() {
  free_spares();
  current_ = nullptr;
}

void BufferCache::free_in_background(void* memory, std::size_t bytes) {
  // The pages are released in steps, because other threads cannot map memory while the kernel works
  // on one.
  const auto free = [memory, bytes] {
    constexpr std::size_t step = 16 << 20;
    void* next = memory;
    for (std::size_t left = bytes; std::align(step, step, next, left) != nullptr; left -= step) {
      madvise(next, step, MADV_DONTNEED);
      next = static_cast<std::byte*>(next) + step;
    }
    ::operator delete(memory);
  };
  try {
    std::thread(free).detach();
  } catch (const std::system_error&) {  // no thread is to be had
    free();
  }
}

void BufferCache::free_spares(std::size_t min_bytes) {
  if (current_ == nullptr) return;
  for (Size size = size_for(min_bytes); size.shelf != no_shelf; size = size_for(size.bytes + 1)) {
    for (Spare*& top = current_->shelves_[size.shelf]; top != nullptr;) {
      ::operator delete(std::exchange(top, top->below));
      current_->spare_bytes_ -= size.bytes;
    }
  }
}

}  // namespace bw
