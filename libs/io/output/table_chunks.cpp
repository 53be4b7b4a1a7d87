#include "io/output/table_chunks.hpp"

#include "io/output/compression.hpp"

namespace bw::io {

std::vector<RowSlice> slices_of(const PackedRows& rows, std::int64_t first_row) {
  std::vector<RowSlice> slices;
  for (std::int64_t row = first_row; row < first_row + rows.count; row = slices.back().end()) {
    slices.push_back({rows, first_row, row / max_chunk_rows});
  }
  return slices;
}

Bytes make_chunk(Format format, std::span<const RowSlice> slices, std::size_t column,
                 ElementType type, std::int64_t length) {
  thread_local std::vector<std::byte> chunk;
  thread_local std::vector<std::byte> values;
  chunk.assign(length * type.bytes, {});
  for (const RowSlice& slice : slices) {
    values.resize(slice.rows.count * type.bytes);
    blosc_decode(slice.rows.columns.at(column), values);
    std::memcpy(chunk.data() + slice.begin() % max_chunk_rows * type.bytes,
                values.data() + (slice.begin() - slice.first_row) * type.bytes,
                (slice.end() - slice.begin()) * type.bytes);
  }
  return encode_chunk(format, true, chunk, type);
}

}  // namespace bw::io
