#pragma once

// How the rows of a table travel, and become the chunks of a NetCDF file or a Zarr store.

#include "io/output/array_writer.hpp"

namespace bw::io {

inline constexpr std::int64_t max_chunk_rows = 1 << 17;

// Some rows as a block has made them, with each column compressed for the way.
struct PackedRows {
  std::int64_t count = 0;
  std::vector<Bytes> columns;
};

// Those rows of a block that belong to one chunk.
struct RowSlice {
  PackedRows rows;
  std::int64_t first_row = 0;  // of `rows`, in the table
  std::int64_t chunk = 0;

  std::int64_t begin() const { return std::max(first_row, chunk * max_chunk_rows); }
  std::int64_t end() const {
    return std::min(first_row + rows.count, (chunk + 1) * max_chunk_rows);
  }
};

// Rows that the writer must put into chunks itself. PackedRows follow the rows of the piece before,
// while a slice says where it belongs.
using LooseRows = std::variant<PackedRows, RowSlice>;

// The header of a table's piece. If it names a chunk, the parts are that chunk of every column.
// Otherwise the one part is LooseRows.
using FinishedChunk = std::optional<std::int64_t>;

// A slice for each chunk that the rows reach into.
std::vector<RowSlice> slices_of(const PackedRows& rows, std::int64_t first_row);

// One column of a chunk of `length` rows, as ArrayWriter::write_chunk takes it.
Bytes make_chunk(Format format, std::span<const RowSlice> slices, std::size_t column,
                 ElementType type, std::int64_t length);

}  // namespace bw::io
