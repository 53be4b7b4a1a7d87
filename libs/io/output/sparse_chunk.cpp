#include "io/output/sparse_chunk.hpp"

#include <algorithm>
#include <blockwork/kernel.hpp>
#include <cstring>

namespace bw::io {
namespace {

template <class Word>
BW_KERNEL void fill_words(std::byte* cells, std::int64_t count, const void* value) {
  Word word = 0;
  std::memcpy(&word, value, sizeof word);
  for (std::int64_t i = 0; i < count; ++i) std::memcpy(cells + i * sizeof word, &word, sizeof word);
}

// Where a row of an array lies among the chunks.
struct RowPlace {
  std::int64_t begin = 0;  // the row's own cells, as runs count them
  std::int64_t end = 0;
  bool is_inside = false;   // the bounds that are written, since the array may have ghosts
  std::int64_t chunk = 0;   // the number of the first chunk of its row of chunks
  std::int64_t offset = 0;  // in each of those chunks
};

RowPlace place_row(std::int64_t cell, const Box& box, const Box& bounds, const ChunkGrid& chunks) {
  const int last = box.lower.size() - 1;
  const Coords shape = box.shape();
  const Coords& chunk = chunks.chunk_shape();
  std::int64_t row = cell / shape[last];
  RowPlace place{row * shape[last], (row + 1) * shape[last], true};
  std::int64_t chunk_stride = chunks.counts()[last];
  std::int64_t cell_stride = chunk[last];
  for (int axis = last - 1; axis >= 0; row /= shape[axis--]) {
    const std::int64_t at = box.lower[axis] + row % shape[axis];
    place.is_inside = place.is_inside && at >= bounds.lower[axis] && at < bounds.upper[axis];
    place.chunk += at / chunk[axis] * chunk_stride;
    place.offset += at % chunk[axis] * cell_stride;
    chunk_stride *= chunks.counts()[axis];
    cell_stride *= chunk[axis];
  }
  return place;
}

}  // namespace

void fill_cells(std::byte* cells, std::int64_t count, const void* value, std::size_t value_bytes) {
  if (value_bytes == 8) return fill_words<std::uint64_t>(cells, count, value);
  if (value_bytes == 4) return fill_words<std::uint32_t>(cells, count, value);
  if (value_bytes == 2) return fill_words<std::uint16_t>(cells, count, value);
  fill_words<std::uint8_t>(cells, count, value);
}

std::map<std::int64_t, SparseChunk> SparseChunk::split(const FieldCells& array, const Box& bounds,
                                                       const ChunkGrid& chunks) {
  const int last = bounds.lower.size() - 1;
  const std::int64_t width = chunks.chunk_shape()[last];
  const std::int64_t cells = array.box.cells();
  std::map<std::int64_t, SparseChunk> parts;
  RowPlace row;
  for (std::size_t index = 0; index < array.runs.size(); ++index) {
    const CellRun run = array.runs[index];
    if (run.begin < 0 || run.end > cells) throw std::logic_error("a run lies outside its array");
    std::uint64_t value = 0;
    std::memcpy(&value, static_cast<const std::byte*>(array.values) + index * array.type.bytes,
                array.type.bytes);
    for (std::int64_t cell = run.begin; cell < run.end; cell = row.end) {
      if (cell < row.begin || cell >= row.end) row = place_row(cell, array.box, bounds, chunks);
      const std::int64_t shift = array.box.lower[last] - row.begin;  // from a cell to its column
      const std::int64_t end = std::min(run.end + shift, bounds.upper[last]);
      for (std::int64_t column = std::max(cell + shift, bounds.lower[last]);
           row.is_inside && column < end;) {
        const std::int64_t count = std::min(end - column, width - column % width);
        parts[row.chunk + column / width].runs_.push_back(
            {static_cast<std::uint32_t>(row.offset + column % width),
             static_cast<std::uint32_t>(count), value});
        column += count;
      }
    }
  }
  return parts;
}

std::vector<ValueRun> SparseChunk::cover(std::int64_t cells, std::string_view background) {
  std::uint64_t between = 0;
  std::memcpy(&between, background.data(), background.size());
  if (!std::ranges::is_sorted(runs_, {}, &Run::first)) {
    std::ranges::stable_sort(runs_, {}, &Run::first);  // quick where long stretches are in order
  }
  std::vector<ValueRun> all;
  all.reserve(2 * runs_.size() + 1);
  const auto extend_to = [&](std::int64_t end, std::uint64_t value) {
    if (end <= (all.empty() ? 0 : all.back().end)) return;
    if (!all.empty() && all.back().value == value) all.pop_back();
    all.push_back({end, value});
  };
  for (const Run& run : runs_) {
    extend_to(run.first, between);
    extend_to(run.first + run.count, run.value);
  }
  extend_to(cells, between);
  return all;
}

void SparseChunk::paint(std::byte* cells, std::size_t value_bytes) const {
  for (const Run& run : runs_) {
    fill_cells(cells + run.first * value_bytes, run.count, &run.value, value_bytes);
  }
}

void SparseChunk::erase(std::byte* cells, const void* background, std::size_t value_bytes) const {
  for (const Run& run : runs_) {
    fill_cells(cells + run.first * value_bytes, run.count, background, value_bytes);
  }
}

}  // namespace bw::io
