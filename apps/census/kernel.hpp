#pragma once

#include <blockwork/kernel.hpp>
#include <cmath>
#include <cstddef>
#include <cstdint>
#include <limits>

namespace census {

// Land, and anything else that has no value.
inline constexpr float undefined = std::numeric_limits<float>::quiet_NaN();

// Whether a cell with these unpacked velocities is sea.
[[gnu::always_inline]] inline bool is_sea(float u, float v, bool zero_is_land) {
  const float land_speed = zero_is_land ? 0 : undefined;  // no speed equals `undefined`
  const float east = std::abs(u);
  const float north = std::abs(v);
  return (east < INFINITY) & (north < INFINITY) & (east + north != land_speed);
}

// Floats in the widest vector. Rows are padded to a multiple, so that loops have no remainder.
inline constexpr std::int64_t lanes = 16;

// The first address from `values` on at which the widest vector is aligned.
inline float* aligned(float* values) {
  return values + -(reinterpret_cast<std::uintptr_t>(values) / sizeof(float)) % lanes;
}

inline constexpr std::int64_t cache_line_bytes = 64;

// Input is rarely aligned, so a row usually lies in one more line than its length would fill.
inline std::int64_t count_cache_lines(const void* first, std::int64_t bytes) {
  const auto before =
      static_cast<std::int64_t>(reinterpret_cast<std::uintptr_t>(first) % cache_line_bytes);
  return (before + bytes + cache_line_bytes - 1) / cache_line_bytes;
}

// Asks for memory that will be wanted soon. Always inlined, as GCC drops calls that have no effect.
[[gnu::always_inline]] inline void prefetch(const std::byte* from, std::int64_t bytes) {
  for (std::int64_t line = 0; line < count_cache_lines(from, bytes); ++line)
    __builtin_prefetch(from + line * cache_line_bytes);
}

constexpr std::int64_t divide_up(std::int64_t a, std::int64_t b) { return (a + b - 1) / b; }
constexpr std::int64_t round_up(std::int64_t a, std::int64_t b) { return divide_up(a, b) * b; }

}  // namespace census
