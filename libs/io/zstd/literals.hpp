#pragma once

#include <cstddef>
#include <span>

namespace bw::io::zstd {

// The literals of one block, in four streams of Huffman's code.
struct CodedLiterals {
  std::span<const std::byte> code;     // its description
  std::span<const std::byte> streams;  // after the sizes of the first three
  std::span<std::byte> out;            // of 16 bytes or more
};

// A decoder waits for its table after every word, so four streams leave half of a core idle. This
// decodes two blocks at once. Their bytes lie within `frame`. Throws Declined if one is not sound.
// Meanwhile it prefetches the `destination` to which the literals will be copied.
void decode_literals(std::span<const std::byte> frame, std::span<const CodedLiterals> blocks,
                     const std::byte* destination);

}  // namespace bw::io::zstd
