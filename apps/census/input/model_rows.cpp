#include "census/input/model_rows.hpp"

#include <algorithm>

#include "census/kernel.hpp"

namespace census {

bw::Box stored_box(const ModelGrid& model, const bw::Variable& values, bw::Box box) {
  if (box.cells() == 0) return box;
  bw::Box all = values.box();
  for (const Axis axis : {y_axis, x_axis}) {
    const Coordinate& along = axis == y_axis ? model.axes.y : model.axes.x;
    if (!along.places.empty()) all.upper[axis] = std::ssize(along.places);
    if (box.upper[axis] == model.axes.shape()[axis]) ++box.upper[axis];
  }
  return box.intersect(all);
}

ModelRows::ModelRows(const ModelGrid& model, const bw::Variable& variable)
    : axes_(model.axes), variable_(variable) {}

// A few columns at a time, so that the lines of the cache that hold them serve for several rows.
void ModelRows::Part::put_in_rows() {
  const std::int64_t cell_bytes = view.encoding->cell_bytes();
  const auto rows = std::make_shared<bw::Bytes>(rect.cells() * cell_bytes);
  const auto copy = [&]<std::size_t Bytes>() {
    constexpr std::int64_t columns_at_once = 16;
    for (std::int64_t west = 0; west < rect.columns; west += columns_at_once) {
      for (std::int64_t j = 0; j < rect.rows; ++j) {
        const std::byte* from = view.first + j * view.strides[y_axis];
        std::byte* to = rows->data() + j * rect.columns * cell_bytes;
        for (std::int64_t i = west; i < std::min(west + columns_at_once, rect.columns); ++i) {
          std::memcpy(to + i * cell_bytes, from + i * view.strides[x_axis], Bytes);
        }
      }
    }
  };
  cell_bytes == 1   ? copy.operator()<1>()
  : cell_bytes == 2 ? copy.operator()<2>()
  : cell_bytes == 4 ? copy.operator()<4>()
                    : copy.operator()<8>();
  view.first = rows->data();
  view.strides[y_axis] = rect.columns * cell_bytes;
  view.strides[x_axis] = cell_bytes;
  view.pin = rows;  // The encoding belongs to the variable.
}

void ModelRows::select(const bw::Box& cells) {
  if (cells == selected_) return;
  std::vector<Part> parts;
  for (const bw::StoredPart& stored : axes_.stored_parts(variable_, cells)) {
    for (bw::ChunkView& view : variable_.view(stored.box)) {
      Rect rect = Rect::of(view.box);
      rect.first_row += stored.row_shift;
      rect.first_column += stored.column_shift;
      Part& part = parts.emplace_back(Part{std::move(view), rect});
      if (part.view.strides[x_axis] != part.view.encoding->cell_bytes()) part.put_in_rows();
    }
  }
  std::ranges::sort(parts, {}, [](const Part& part) { return part.rect.first_column; });
  parts_ = std::move(parts);
  selected_ = cells;
}

template <class T>
void ModelRows::unpack(std::int64_t row, std::int64_t first_column, std::int64_t columns,
                       T* out) const {
  std::int64_t done = 0;
  for (const Part& part : parts_) {
    const std::int64_t west = std::max(first_column, part.rect.first_column);
    const std::int64_t count =
        std::min(first_column + columns, part.rect.first_column + part.rect.columns) - west;
    if (count <= 0 || !part.rect.has_row(row)) continue;
    // The views of a row come from west to east.
    std::fill(out + done, out + (west - first_column), undefined);
    part.view.encoding->unpack(part.at(row, west), count, out + (west - first_column));
    done = west - first_column + count;
  }
  std::fill(out + done, out + columns, undefined);
}

template void ModelRows::unpack(std::int64_t, std::int64_t, std::int64_t, float*) const;
template void ModelRows::unpack(std::int64_t, std::int64_t, std::int64_t, double*) const;

void ModelRows::unpack(const Rect& rect, float* out) {
  std::int64_t covered = 0;
  for (const Part& part : parts_) covered += rect.intersect(part.rect).cells();
  if (covered < rect.cells() || rect.columns > 2 * lanes) {
    for (std::int64_t j = 0; j < rect.rows; ++j) {
      unpack(rect.first_row + j, rect.first_column, rect.columns, out + j * rect.columns);
    }
    return;
  }
  const Encoding& encoding = *parts_.at(0).view.encoding;  // One level lies in one file.
  const std::int64_t cell_bytes = encoding.cell_bytes();
  gathered_.resize(rect.cells() * cell_bytes);
  for (const Part& part : parts_) {
    const Rect common = rect.intersect(part.rect);
    if (common.cells() == 0) continue;
    const std::int64_t before = (common.first_row - rect.first_row) * rect.columns +
                                common.first_column - rect.first_column;
    copy_rows({part.at(common.first_row, common.first_column), part.view.strides[y_axis]},
              common.rows, common.columns * cell_bytes, &gathered_[before * cell_bytes],
              rect.columns * cell_bytes);
  }
  encoding.unpack(gathered_.data(), rect.cells(), out);
}

void ModelRows::expect(std::int64_t row, PrefetchQueue& queue) const {
  for (const Part& part : parts_) {
    if (!part.rect.has_row(row)) continue;
    queue.add(part.at(row, part.rect.first_column), part.rect.columns * part.view.strides[x_axis]);
  }
}

}  // namespace census
