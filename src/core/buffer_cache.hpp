#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <new>
#include <utility>

#include "core/prefetch.hpp"

namespace bw {

// While one exists, the buffers of Bytes that its thread frees are kept for that thread to use
// again, the most recent first: a worker makes and drops millions of envelopes of a few sizes, and
// a buffer that was just read is still in the processor's cache.
class BufferCache {
 public:
  struct Size {
    std::size_t bytes;
    std::uint32_t shelf;  // where buffers of this size are kept
  };

  BufferCache();
  ~BufferCache();
  BufferCache(const BufferCache&) = delete;
  BufferCache& operator=(const BufferCache&) = delete;

  // These four work on any thread.
  static void free_spares(std::size_t min_bytes = 0);

  static Size size_for(std::size_t bytes) {
    if (current_ == nullptr || bytes > largest_bytes) return {bytes, no_shelf};
    if (bytes != current_->last_asked_bytes_) {
      current_->last_asked_bytes_ = bytes;
      current_->last_size_ = round_up(bytes);
    }
    return current_->last_size_;
  }

  static void* allocate(Size size) {
    if (size.shelf == no_shelf || current_->shelves_[size.shelf] == nullptr) {
      return ::operator new(size.bytes);
    }
    current_->spare_bytes_ -= size.bytes;
    Spare*& top = current_->shelves_[size.shelf];
    // After a merge, all of them have left the processor's cache.
    if (top->below != nullptr) prefetch(top->below);
    return std::exchange(top, top->below);
  }

  static void free(void* memory, Size size) {
    BufferCache* cache = current_;
    if (cache == nullptr && size.bytes >= huge_bytes) return free_in_background(memory, size.bytes);
    if (cache == nullptr || size.shelf == no_shelf ||
        cache->spare_bytes_ + size.bytes > max_spare_bytes) {
      return ::operator delete(memory);
    }
    cache->spare_bytes_ += size.bytes;
    Spare*& top = cache->shelves_[size.shelf];
    top = new (memory) Spare{top};
  }

 private:
  struct Spare {
    Spare* below;
  };

  // Eight sizes for each doubling, so that at most an eighth is wasted.
  static Size round_up(std::size_t bytes) {
    const std::size_t header = bytes > small_bytes ? header_bytes : 0;
    bytes = std::max(bytes - header, header > 0 ? small_bytes + 1 : smallest_bytes);
    const std::uint32_t shift = std::bit_width(bytes - 1) - 4;
    const std::size_t eighths = ((bytes - 1) >> shift) + 1;  // from 9 to 16
    return {(eighths << shift) + header, static_cast<std::uint32_t>(8 * (shift - 3) + eighths - 9)};
  }

  // Giving a gigabyte back to the kernel takes over 0.1 s, for which a node would be silent. A
  // worker does wait for it, since it may be about to ask for as much again.
  static void free_in_background(void* memory, std::size_t bytes);

  static constexpr std::size_t huge_bytes = std::size_t{512} << 20;
  static constexpr std::size_t smallest_bytes = 128;
  // Larger buffers have room for headers beyond their round size. Messages often hold a power of
  // two, and would otherwise waste the whole eighth, which takes real memory in a huge page.
  static constexpr std::size_t small_bytes = 16 << 10;
  static constexpr std::size_t header_bytes = 256;
  static constexpr std::size_t largest_bytes = (std::size_t{4} << 20) + header_bytes;
  static constexpr std::size_t max_spare_bytes = std::size_t{32} << 20;
  static constexpr std::uint32_t no_shelf = 8 * 16;

  [[gnu::tls_model("initial-exec")]] static inline thread_local BufferCache* current_ = nullptr;

  std::array<Spare*, no_shelf> shelves_{};
  std::size_t spare_bytes_ = 0;
  std::size_t last_asked_bytes_ = 0;  // A block mostly sends the same size on all of its links.
  Size last_size_ = round_up(0);
};

}  // namespace bw
