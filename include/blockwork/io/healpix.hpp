#pragma once

// HEALPix as a grid of twelve tiles: see docs/spec/tiles.md. Link with Blockwork::io.

#include <cstdint>

namespace bw {

// The index of a cell in nested order. A tile has `side` rows and columns, and `row` counts through
// all tiles.
std::int64_t healpix_index(std::int64_t side, std::int64_t row, std::int64_t column);

}  // namespace bw
