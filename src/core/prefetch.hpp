#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>

namespace bw {

// These ask for memory that will be wanted soon, and do not wait for it. Any address is safe, but
// a null one costs a walk of the page tables each time. They are always inlined, since GCC takes a
// function that only prefetches for one that does nothing.

[[gnu::always_inline]] inline void prefetch_lines(std::uintptr_t address, std::size_t bytes) {
  constexpr std::size_t line_bytes = 64;
  for (std::size_t at = 0; at < address % line_bytes + bytes; at += line_bytes) {
    // NOLINTNEXTLINE(performance-no-int-to-ptr)
    __builtin_prefetch(reinterpret_cast<const void*>(address + at));
  }
}

[[gnu::always_inline]] inline void prefetch(const void* first, std::size_t bytes) {
  constexpr std::size_t max_bytes = 512;  // from there on, the processor sees it coming
  prefetch_lines(reinterpret_cast<std::uintptr_t>(first), std::min(bytes, max_bytes));
}

[[gnu::always_inline]] inline void prefetch(const void* address) { __builtin_prefetch(address); }

}  // namespace bw
