#include "io/output/table_chunks.hpp"

#include <numeric>

#include "io/output/compression.hpp"
#include "io/output/packed_text.hpp"

namespace bw::io {

Bytes piece_of(const LooseRows& rows) {
  return make_piece(to_bytes(TableHeader()), {to_bytes(rows)}, Use::copy);
}

Bytes piece_of(std::span<const RowSlice> whole_chunk, std::vector<Bytes> columns) {
  const FinishedChunk chunk{whole_chunk.front().chunk, lines_that_begin_in(whole_chunk)};
  return make_piece(to_bytes(TableHeader{chunk}), std::move(columns), Use::adopt);
}

std::int64_t count_rows_in(const Bytes& piece) {
  const auto lines = from_bytes<TableHeader>(open_piece(piece).header).lines;
  if (!lines) return rows_in(piece).front().count;
  return static_cast<std::int64_t>(std::reduce(lines->text_bytes.begin(), lines->text_bytes.end()));
}

std::vector<PackedRows> rows_in(const Bytes& piece) {
  const auto [header, parts] = open_piece(piece);
  const auto lines = from_bytes<TableHeader>(header).lines;
  if (!lines) return {std::get<PackedRows>(from_bytes<LooseRows>(parts.at(0).bytes))};
  std::vector<PackedRows> rows;
  for (std::size_t i = 0; i < parts.size(); ++i) {
    const Bytes text = text_of({&lines->text_bytes.at(i), 1}, {&parts[i], 1});
    rows.push_back({std::ssize(text), {compress_text(text.text())}, i == 0 ? lines->count : 0});
  }
  return rows;
}

Bytes text_of(std::span<const std::uint64_t> text_bytes, std::span<const Part> packed_lines) {
  const Bytes text(std::reduce(text_bytes.begin(), text_bytes.end()) + cell_chars);
  std::size_t size = 0;
  for (std::size_t i = 0; i < text_bytes.size(); size += text_bytes[i++]) {
    print(unpack_lines(packed_lines[i].bytes, text_bytes[i]),
          reinterpret_cast<char*>(text.data()) + size);
  }
  return text.slice(0, size);
}

std::vector<RowSlice> slices_of(const PackedRows& rows, std::int64_t first_row,
                                std::int64_t chunk_rows) {
  std::vector<RowSlice> slices;
  for (std::int64_t row = first_row; row < first_row + rows.count; row = slices.back().end()) {
    slices.push_back({rows, first_row, row / chunk_rows, chunk_rows});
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
    std::byte* const place = chunk + slice.begin() % slice.chunk_rows * value_bytes;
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
