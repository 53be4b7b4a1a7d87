#pragma once

// The text of packed lines.

#include "io/output/packed_lines.hpp"

namespace bw::io {

// Writes `lines.text_bytes`, and may overwrite `cell_chars` beyond them. Throws Malformed if the
// text has another size.
void print(const PackedLines& lines, char* out);

}  // namespace bw::io
