#include "census/input/source.hpp"

#include <algorithm>

#include "census/kernel.hpp"

namespace census {
namespace {

BW_KERNEL void mark_land(float* __restrict u, float* __restrict v, std::int64_t count,
                         bool zero_is_land) {
  for (std::int64_t i = 0; i < count; ++i) {
    const bool sea = is_sea(u[i], v[i], zero_is_land);
    u[i] = sea ? u[i] : undefined;
    v[i] = sea ? v[i] : undefined;
  }
}

}  // namespace

Rect Rect::intersect(const Rect& other) const {
  const std::int64_t south = std::max(first_row, other.first_row);
  const std::int64_t west = std::max(first_column, other.first_column);
  const std::int64_t north = std::min(first_row + rows, other.first_row + other.rows);
  const std::int64_t east = std::min(first_column + columns, other.first_column + other.columns);
  return {south, west, std::max(north, south) - south, std::max(east, west) - west};
}

void copy_rows(const Plane& from, std::int64_t rows, std::int64_t row_bytes, std::byte* out,
               std::int64_t out_stride_bytes) {
  if (from.stride_bytes == row_bytes && out_stride_bytes == row_bytes)
    return copy_row(from.first, rows * row_bytes, out);
  // Rows that lie far apart would cost a wait for memory each. The processor foresees the rest of a
  // long row by itself.
  constexpr std::int64_t rows_ahead = 16;
  const std::int64_t start_bytes = std::min(row_bytes, 4 * cache_line_bytes);
  for (std::int64_t j = -rows_ahead; j < rows; ++j) {
    if (j + rows_ahead < rows) prefetch(from.row(j + rows_ahead), start_bytes);
    if (j >= 0) copy_row(from.row(j), row_bytes, out + j * out_stride_bytes);
  }
}

std::vector<std::int64_t> Source::chunk_starts() const {
  const std::int64_t length = chunk_shape()[time_axis];
  std::vector<std::int64_t> starts;
  for (std::int64_t t = length; t < axes().snapshots; t += length) starts.push_back(t);
  return starts;
}

void unpack_rect(Reader& reader, std::int64_t level, const Rect& rect, bool zero_is_land,
                 const Components<float*>& out) {
  constexpr std::int64_t rows_at_once = 8;  // as many as the generator makes in any case
  for (std::int64_t j = 0; j < rect.rows; j += rows_at_once) {
    const std::int64_t rows = std::min(rows_at_once, rect.rows - j);
    const std::int64_t row_bytes = rect.columns * std::int64_t{sizeof(float)};
    const Components<Plane> planes =
        reader.read(level, {rect.first_row + j, rect.first_column, rows, rect.columns});
    for (const int c : {0, 1}) {
      copy_rows(planes[c], rows, row_bytes, reinterpret_cast<std::byte*>(out[c] + j * rect.columns),
                row_bytes);
    }
  }
  mark_land(out[0], out[1], rect.cells(), zero_is_land);
}

void copy_rects(Reader& reader, const bw::Box& box, std::span<const RectCopy> copies) {
  for (std::int64_t k = 0; k < box.shape()[depth_axis]; ++k) {
    for (const auto& [rect, out] : copies) {
      const Components<Plane> planes = reader.read(box.lower[depth_axis] + k, rect);
      const std::int64_t row_bytes = rect.columns * std::int64_t{sizeof(float)};
      for (const int c : {0, 1})
        copy_rows(planes[c], rect.rows, row_bytes, out[c] + k * rect.rows * row_bytes, row_bytes);
    }
  }
}

}  // namespace census
