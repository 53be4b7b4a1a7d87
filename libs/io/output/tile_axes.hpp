#pragma once

// How a field on a grid of tiles lies in its file: with an axis of tiles before their rows and
// columns, or as HEALPix in nested order. Its chunks stay boxes of the grid, and are shaped so that
// they are boxes of the file too.

#include <blockwork/detail/tile_map.hpp>

#include "io/output/array_writer.hpp"
#include "io/output/chunk_grid.hpp"

namespace bw::io {

class TileAxes {
 public:
  // Throws BadInput if the grid has no tiles, or is to be nested and is not that of HEALPix.
  TileAxes(const Grid& grid, bool is_nested);

  bool is_nested() const { return is_nested_; }
  Coords fitted(Coords chunk) const;  // a shape of about that size which suits the file

  // Replace the last two of a list of numbers, which are along the grid's rows and columns, with
  // those along the file's axes: numbers of cells, or of chunks of that shape.
  Shape cells_in_file(Shape cells) const { return in_file(std::move(cells), map_.rows()); }
  Shape counts_in_file(Shape counts, const Coords& chunk) const;
  Coords chunk_in_grid(Shape in_file) const;

  // These two are for nested order. The second takes the cells of a chunk in C order.
  std::int64_t number_in_file(const ChunkGrid& chunks, std::int64_t chunk) const;
  static void nest(std::span<const std::byte> cells, const Coords& shape, std::byte* out);

 private:
  Shape in_file(Shape numbers, std::int64_t rows_of_a_tile) const;

  detail::TileMap map_;
  bool is_nested_;
};

}  // namespace bw::io
