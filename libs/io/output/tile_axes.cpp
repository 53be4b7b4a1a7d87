#include "io/output/tile_axes.hpp"

#include <bit>
#include <blockwork/errors.hpp>
#include <cmath>

#include "io/tiles/healpix.hpp"

namespace bw::io {
namespace {

const Grid& with_tiles(const Grid& grid) {
  if (!grid.tiles) throw BadInput("a field has no tiles to write, since its grid has none");
  return grid;
}

std::int64_t side_of_square_in(std::int64_t cells) {
  return std::int64_t{1} << (std::bit_width(static_cast<std::uint64_t>(cells)) - 1) / 2;
}

}  // namespace

TileAxes::TileAxes(const Grid& grid, bool is_nested)
    : map_(with_tiles(grid)), is_nested_(is_nested) {
  if (is_nested && (map_.tiles().count != healpix_tiles || map_.rows() != map_.columns() ||
                    !std::has_single_bit(static_cast<std::uint64_t>(map_.rows())))) {
    throw BadInput("HEALPix has 12 square tiles, whose side is a power of two");
  }
}

Coords TileAxes::fitted(Coords chunk) const {
  std::int64_t& rows = chunk[chunk.size() - 2];
  std::int64_t& columns = chunk[chunk.size() - 1];
  if (is_nested_) {
    rows = columns = std::min(side_of_square_in(rows * columns), map_.rows());
  } else if (rows >= map_.rows()) {
    rows -= rows % map_.rows();
  } else {
    const std::int64_t wanted = rows;
    while (map_.rows() % rows != 0) --rows;
    if (4 * rows >= wanted) return chunk;
    for (rows = wanted; map_.rows() % rows != 0;) ++rows;
  }
  return chunk;
}

Shape TileAxes::in_file(Shape numbers, std::int64_t rows_of_a_tile) const {
  const std::int64_t rows = numbers.end()[-2];
  if (is_nested_) {
    numbers.end()[-2] *= numbers.back();
    numbers.pop_back();
    return numbers;
  }
  numbers.end()[-2] = std::min(rows, rows_of_a_tile);
  numbers.insert(numbers.end() - 2, divide_up(rows, rows_of_a_tile));
  return numbers;
}

Shape TileAxes::counts_in_file(Shape counts, const Coords& chunk) const {
  return in_file(std::move(counts), divide_up(map_.rows(), chunk.end()[-2]));
}

Coords TileAxes::chunk_in_grid(Shape in_file) const {
  if (is_nested_) {
    in_file.push_back(in_file.back() = side_of_square_in(in_file.back()));
  } else {
    in_file.end()[-2] *= in_file.end()[-3];
    in_file.erase(in_file.end() - 3);
  }
  return fitted(Coords(in_file));
}

// The squares of a nested grid are in nested order themselves.
std::int64_t TileAxes::number_in_file(const ChunkGrid& chunks, std::int64_t chunk) const {
  const std::int64_t side = map_.rows() / chunks.chunk_shape().end()[-1];
  const std::int64_t in_plane = chunk % (healpix_tiles * side * side);
  return chunk - in_plane + healpix_index(side, in_plane / side, in_plane % side);
}

void TileAxes::nest(std::span<const std::byte> cells, const Coords& shape, std::byte* out) {
  const std::int64_t side = shape.end()[-1];
  const std::size_t cell_bytes = cells.size() / shape.product();
  const std::byte* next = cells.data();
  for (std::int64_t row = 0; row < shape.product() / side; ++row) {
    for (std::int64_t i = 0; i < side; ++i, next += cell_bytes)
      std::memcpy(out + healpix_index(side, row, i) * cell_bytes, next, cell_bytes);
  }
}

}  // namespace bw::io
