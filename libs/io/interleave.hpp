#pragma once

#include <cstddef>
#include <span>

namespace bw::io {

// Writes `count` elements, each of which has one byte from every plane. `out` overlaps no plane.
// If `out` is cold, it is written past the processor's cache, which then need not read it first.
void interleave(std::span<const std::byte* const> planes, std::size_t count, std::byte* out,
                bool is_cold = false);

// A decoded chunk of this size will have left the processor's own cache before it is used.
inline constexpr std::size_t min_cold_bytes = 1 << 20;

}  // namespace bw::io
