#pragma once

#include <cstddef>
#include <span>

namespace bw::io {

// Returns whether `in` is a block of LZ4 that fills `out` exactly. Any bytes are safe to give it.
// It is quicker than LZ4's library for the short matches of shuffled numbers, which often overlap
// their source. The library decodes the block's end, and anything that is not plainly sound.
bool decode_lz4(std::span<const std::byte> in, std::span<std::byte> out);

}  // namespace bw::io
