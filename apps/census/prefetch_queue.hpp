#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "census/kernel.hpp"

namespace census {

// Cache lines that the next step of a sweep will read. Its rows lie too far apart for the processor
// to foresee, and asking for them all at once would stall it. So the smoothing, which needs no
// memory beyond the nearest cache, asks for a few as it passes each column.
class PrefetchQueue {
 public:
  // A cursor takes this many lines at a time.
  static constexpr int burst = 2;

  // A kernel copies this into its registers, and gives it back when it is done.
  struct Cursor {
    const std::byte* const* next = nullptr;
    const std::byte* const* end = nullptr;

    [[gnu::always_inline]] void take() {
      if (next >= end) return;
      for (int i = 0; i < burst; ++i) __builtin_prefetch(*next++);
    }
    [[gnu::always_inline]] void take_all() {
      while (next < end) take();
    }
  };

  void clear() { count_ = 0; }

  void add(const void* first, std::int64_t bytes) {
    const std::int64_t lines = count_cache_lines(first, bytes);
    if (std::ssize(lines_) < count_ + lines + burst) lines_.resize(2 * (count_ + lines + burst));
    const std::byte** const out = &lines_[count_];
    for (std::int64_t i = 0; i < lines; ++i)
      out[i] = static_cast<const std::byte*>(first) + i * cache_line_bytes;
    count_ += lines;
  }

  // Valid until the next add().
  Cursor begin() const { return {lines_.data(), lines_.data() + count_}; }

 private:
  std::vector<const std::byte*> lines_;  // with room for a whole burst past the last
  std::int64_t count_ = 0;
};

}  // namespace census
