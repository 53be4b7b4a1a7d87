#pragma once

// Of floats that are not shuffled, zstd stores nearly every byte as a literal, and its library
// spends nine tenths of its time on their Huffman code. We decode those more quickly, and give the
// library the same frame with plain literals. All else is its work. See journal/inflating.md.

#include <cstddef>
#include <optional>
#include <span>

namespace bw::io::zstd {

// Returns the number of bytes that it has decoded into `out`. It declines a frame that is damaged,
// does not fit, is unusual or has few such literals, and `out` may then hold anything. Any bytes
// are safe to give it.
std::optional<std::size_t> try_decompress(std::span<const std::byte> frame,
                                          std::span<std::byte> out);

}  // namespace bw::io::zstd
