#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>

namespace bw {

// Asks for memory that will be wanted soon, and does not wait for it. Any address will do. It is
// always inlined, since GCC takes a function that only prefetches for one that does nothing.
[[gnu::always_inline]] inline void prefetch(const void* first, std::size_t bytes = 1) {
  constexpr std::size_t line_bytes = 64;
  constexpr std::size_t max_bytes = 512;  // from there on, the processor sees it coming
  bytes = std::min(bytes, max_bytes);
  // The address is handled as a number, since arithmetic on a null pointer is undefined.
  const auto address = reinterpret_cast<std::uintptr_t>(first);
  // NOLINTBEGIN(performance-no-int-to-ptr)
  for (std::size_t at = 0; at < bytes; at += line_bytes) {
    __builtin_prefetch(reinterpret_cast<const void*>(address + at));
  }
  if (bytes > 1) __builtin_prefetch(reinterpret_cast<const void*>(address + bytes - 1));
  // NOLINTEND(performance-no-int-to-ptr)
}

}  // namespace bw
