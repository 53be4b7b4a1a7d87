#pragma once

#include <algorithm>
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
  // Each entry stands for this many consecutive lines.
  static constexpr std::int64_t burst = 2;

  // A kernel copies this into its registers, and gives it back when it is done.
  struct Cursor {
    const std::byte* const* next = nullptr;
    const std::byte* const* end = nullptr;
    std::int64_t rate = 1;  // the entries to take at a time

    [[gnu::always_inline]] void take() {
      for (std::int64_t left = rate; left > 0 && next < end; --left, ++next) {
        for (std::int64_t i = 0; i < burst; ++i) __builtin_prefetch(*next + i * cache_line_bytes);
      }
    }
    [[gnu::always_inline]] void take_all() {
      while (next < end) take();
    }
  };

  void clear() { count_ = 0; }

  void add(const void* first, std::int64_t bytes) {
    constexpr std::int64_t at_once = 16;  // A loop of a known length is never mispredicted.
    const std::int64_t entries = divide_up(count_cache_lines(first, bytes), burst);
    if (std::ssize(entries_) < count_ + entries + at_once)
      entries_.resize(2 * (count_ + entries) + 32 * at_once);
    const std::byte** const out = &entries_[count_];
    for (std::int64_t done = 0; done < entries; done += at_once) {
      for (std::int64_t i = done; i < done + at_once; ++i)
        out[i] = static_cast<const std::byte*>(first) + i * burst * cache_line_bytes;
    }
    count_ += entries;
  }

  // A cursor that is nearly done after `takes` calls. It is valid until the next add().
  Cursor begin(std::int64_t takes) const {
    return {entries_.data(), entries_.data() + count_,
            divide_up(count_ - count_ / 8, std::max<std::int64_t>(takes, 1))};
  }

 private:
  std::vector<const std::byte*> entries_;
  std::int64_t count_ = 0;
};

}  // namespace census
