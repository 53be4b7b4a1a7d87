#pragma once

// Our own inflater, which decodes at several places of one stream at once. See
// journal/inflating.md.
//
//   inflate         zlib's and gzip's frames, their checksums, and the sequence of blocks
//   BlockCodes      the Huffman codes that a block's header gives
//   TokenTable      from a block's bits to its tokens
//   Lanes           the loop that decodes tokens
//   BlockInflater   where the lanes begin, and which of their tokens are true
//   write_tokens    from tokens to bytes
//   byte_runs       a shorter way for the blocks that hold the low bytes of floats

#include <cstdint>
#include <optional>
#include <span>

namespace bw::io::deflate {

enum class Frame : std::uint8_t { zlib, gzip };

// Whether it is quicker than libdeflate for a stream of this size, on this processor.
bool pays_off(std::size_t stored_bytes);

// Returns the number of bytes that it has inflated into `out`, once their checksum has matched. It
// declines a stream that is damaged, does not fit or is unusual, and `out` may then hold anything.
// Any bytes are safe to give it.
std::optional<std::size_t> try_inflate(std::span<const std::byte> in, Frame frame,
                                       std::span<std::byte> out);

}  // namespace bw::io::deflate
