#pragma once

#include <cstddef>
#include <span>

namespace bw::io {

// Shuffled bytes are the first bytes of all elements, then the second bytes, and so on.
void unshuffle(std::span<const std::byte> in, std::size_t element_bytes, std::span<std::byte> out);
// The same with no second buffer of that size. It needs some 120 KB for each byte of an element.
void unshuffle_in_place(std::span<std::byte> bytes, std::size_t element_bytes);

}  // namespace bw::io
