#pragma once

// How the rows of a table travel on their way to chunks of fixed lengths. The chunks of
// a CSV have those in bytes, so there a "row" is one byte of its text.

#include <variant>

#include "io/output/piece.hpp"

namespace bw::io {

// Where a table is cut into chunks. That must be known before the length of the table is.
struct ChunkCuts {
  std::int64_t first_rows = 0;
  std::int64_t chunks_to_double = 0;  // after each so many, chunks are twice as long; 0 for never

  std::int64_t begin_of(std::int64_t chunk) const;
  std::int64_t end_of(std::int64_t chunk) const { return begin_of(chunk + 1); }
  std::int64_t chunk_at(std::int64_t row) const;
};

// Some rows as a block has made them, with each column compressed for the way.
struct PackedRows {
  std::int64_t count = 0;
  std::vector<Bytes> columns;
  std::int64_t lines = 0;  // of a CSV, whose one column is its text
};

// Those rows of a block that belong to one chunk.
struct RowSlice {
  PackedRows rows;
  std::int64_t first_row = 0;  // of `rows`, in the table
  std::int64_t chunk = 0;
  ChunkCuts cuts;

  std::int64_t begin() const { return std::max(first_row, cuts.begin_of(chunk)); }
  std::int64_t end() const { return std::min(first_row + rows.count, cuts.end_of(chunk)); }
};

// Rows that the writer must put into chunks itself. PackedRows follow the rows of the piece before,
// while a slice says where it belongs.
using LooseRows = std::variant<PackedRows, RowSlice>;

struct FinishedChunk {
  std::int64_t index = 0;
  std::int64_t lines = 0;  // of the PackedRows that begin in it
};

// If the header of a table's piece names a chunk, the parts are that chunk of every column.
// Otherwise the one part is LooseRows.
using TableHeader = std::optional<FinishedChunk>;
Bytes piece_of(const LooseRows& rows);
Bytes piece_of(std::span<const RowSlice> whole_chunk, std::vector<Bytes> columns);

// A slice for each chunk that the rows reach into.
std::vector<RowSlice> slices_of(const PackedRows& rows, std::int64_t first_row, ChunkCuts cuts);

std::int64_t lines_that_begin_in(std::span<const RowSlice> chunk);

// Copies one column of the slices to their places in `chunk`.
using Unpack = void (*)(const Bytes& packed, std::span<std::byte> out);
void fill_chunk(std::span<const RowSlice> slices, std::size_t column, std::size_t value_bytes,
                Unpack unpack, std::byte* chunk);

}  // namespace bw::io
