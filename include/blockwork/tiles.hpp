#pragma once

// Grids of several tiles, such as cubed spheres. docs/tiles.md is the guide.

#include <array>
#include <cstdint>
#include <vector>

namespace bw {

// Of a tile: its first column, its last column, its first row and its last row.
enum class TileSide : std::uint8_t { west, east, south, north };
inline constexpr std::array tile_sides{TileSide::west, TileSide::east, TileSide::south,
                                       TileSide::north};

// Two sides of one length whose cells are each other's neighbors, in order of rising index.
struct TileJoin {
  std::int64_t tile = 0;
  TileSide side = TileSide::west;
  std::int64_t other_tile = 0;
  TileSide other_side = TileSide::west;
  bool is_reversed = false;  // the first cell of one side faces the last of the other

  bool operator==(const TileJoin&) const = default;
};

// Divides the last two axes of a grid into tiles of one shape, whose rows follow one another: row j
// of tile t is the grid's row `t * rows_of_a_tile + j`. So the cells have the C order of an array
// (..., tile, j, i). Two tiles touch only where they are joined, and beyond any other side is
// outside the grid.
struct Tiles {
  std::int64_t count = 1;
  std::vector<TileJoin> joins{};  // each once

  bool operator==(const Tiles&) const = default;
};

}  // namespace bw
