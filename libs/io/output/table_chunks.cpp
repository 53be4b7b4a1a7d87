#include "io/output/table_chunks.hpp"

namespace bw::io {

std::int64_t ChunkCuts::begin_of(std::int64_t chunk) const {
  if (chunks_to_double == 0) return chunk * first_rows;
  const std::int64_t rows = first_rows << chunk / chunks_to_double;
  return (rows - first_rows) * chunks_to_double + chunk % chunks_to_double * rows;
}

std::int64_t ChunkCuts::chunk_at(std::int64_t row) const {
  std::int64_t chunk = 0;
  while (chunks_to_double > 0 && begin_of(chunk + chunks_to_double) <= row)
    chunk += chunks_to_double;
  return chunk + (row - begin_of(chunk)) / (end_of(chunk) - begin_of(chunk));
}

Bytes piece_of(const LooseRows& rows) {
  return make_piece(to_bytes(TableHeader()), {to_bytes(rows)}, Use::copy);
}

Bytes piece_of(std::span<const RowSlice> whole_chunk, std::vector<Bytes> columns) {
  const FinishedChunk chunk{whole_chunk.front().chunk, lines_that_begin_in(whole_chunk)};
  return make_piece(to_bytes(TableHeader(chunk)), std::move(columns), Use::adopt);
}

std::vector<RowSlice> slices_of(const PackedRows& rows, std::int64_t first_row, ChunkCuts cuts) {
  std::vector<RowSlice> slices;
  for (std::int64_t row = first_row; row < first_row + rows.count; row = slices.back().end()) {
    slices.push_back({rows, first_row, cuts.chunk_at(row), cuts});
  }
  return slices;
}

std::int64_t lines_that_begin_in(std::span<const RowSlice> chunk) {
  std::int64_t lines = 0;
  for (const RowSlice& slice : chunk) {
    if (slice.begin() == slice.first_row) lines += slice.rows.lines;
  }
  return lines;
}

void fill_chunk(std::span<const RowSlice> slices, std::size_t column, std::size_t value_bytes,
                Unpack unpack, std::byte* chunk) {
  thread_local std::vector<std::byte> values;
  for (const RowSlice& slice : slices) {
    std::byte* const place =
        chunk + (slice.begin() - slice.cuts.begin_of(slice.chunk)) * value_bytes;
    const std::size_t bytes = (slice.end() - slice.begin()) * value_bytes;
    if (slice.end() - slice.begin() == slice.rows.count) {
      unpack(slice.rows.columns.at(column), {place, bytes});
      continue;
    }
    values.resize(slice.rows.count * value_bytes);
    unpack(slice.rows.columns.at(column), values);
    std::memcpy(place, values.data() + (slice.begin() - slice.first_row) * value_bytes, bytes);
  }
}

}  // namespace bw::io
