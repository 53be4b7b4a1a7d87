#pragma once

// The text of packed lines.

#include "io/output/checksum.hpp"
#include "io/output/packed_lines.hpp"

namespace bw::io {

// Writes `lines.text_bytes`, and may overwrite `cell_chars` beyond them. Throws Malformed if the
// text has another size. It appends the text to `checksum` while that is in the processor's cache.
void print(const PackedLines& lines, char* out, Checksum* checksum = nullptr);

}  // namespace bw::io
