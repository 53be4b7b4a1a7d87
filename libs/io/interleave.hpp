#pragma once

#include <cstddef>
#include <span>

namespace bw::io {

// Writes `count` elements, each of which has one byte from every plane. `out` overlaps no plane.
void interleave(std::span<const std::byte* const> planes, std::size_t count, std::byte* out);

}  // namespace bw::io
