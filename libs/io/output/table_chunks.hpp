#pragma once

// How the rows of a table travel on their way to chunks that are all of one length. The chunks of
// a CSV are of one length in bytes, so there a "row" is one byte of its text.

#include <variant>

#include "io/output/piece.hpp"

namespace bw::io {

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
  std::int64_t chunk_rows = 0;

  std::int64_t begin() const { return std::max(first_row, chunk * chunk_rows); }
  std::int64_t end() const { return std::min(first_row + rows.count, (chunk + 1) * chunk_rows); }
};

// Rows that the writer must put into chunks itself. PackedRows follow the rows of the piece before,
// while a slice says where it belongs.
using LooseRows = std::variant<PackedRows, RowSlice>;

struct FinishedChunk {
  std::int64_t index = 0;
  std::int64_t lines = 0;  // of the PackedRows that begin in it
};

// Lines of a CSV that follow those of the piece before.
struct UnnumberedLines {
  std::int64_t count = 0;
  // What each part, which is PackedLines, comes to. It is empty if the one part is the text itself.
  std::vector<std::uint64_t> text_bytes{};
};

// If it has neither of these, the piece's one part is LooseRows.
struct TableHeader {
  std::optional<FinishedChunk> chunk{};  // the parts are that chunk of every column
  std::optional<UnnumberedLines> lines{};
};
Bytes piece_of(const LooseRows& rows);
Bytes piece_of(std::span<const RowSlice> whole_chunk, std::vector<Bytes> columns);

// These take a piece as TableFile::encode has made it.
std::int64_t count_rows_in(const Bytes& piece);
std::vector<PackedRows> rows_in(const Bytes& piece);

Bytes text_of(std::span<const std::uint64_t> text_bytes, std::span<const Part> packed_lines);

// A slice for each chunk that the rows reach into.
std::vector<RowSlice> slices_of(const PackedRows& rows, std::int64_t first_row,
                                std::int64_t chunk_rows);

std::int64_t lines_that_begin_in(std::span<const RowSlice> chunk);

// Copies one column of the slices to their places in `chunk`.
using Unpack = void (*)(const Bytes& packed, std::span<std::byte> out);
void fill_chunk(std::span<const RowSlice> slices, std::size_t column, std::size_t value_bytes,
                Unpack unpack, std::byte* chunk);

}  // namespace bw::io
