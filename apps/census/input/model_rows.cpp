#include "census/input/model_rows.hpp"

#include <algorithm>
#include <blockwork/grids/seam.hpp>

#include "census/kernel.hpp"

namespace census {

ModelRows::ModelRows(const ModelGrid& model, const bw::Variable& variable)
    : variable_(variable), period_(model.axes.periodic() ? std::ssize(model.axes.x.values) : 0) {}

// Calls `visit(box, column)`, where `column` is that of the box's first cell among `cells`.
void ModelRows::for_each_stored_box(const bw::Box& cells, const auto& visit) const {
  const auto visit_stretch = [&](std::int64_t column, std::int64_t inside, std::int64_t count) {
    bw::Box box = cells;
    box.lower[x_axis] = inside;
    box.upper[x_axis] = inside + count;
    box = box.intersect(variable_.box());
    if (box.cells() > 0) visit(box, column);
  };
  bw::for_each_stretch(cells.lower[x_axis], cells.upper[x_axis],
                       period_ > 0 ? period_ : variable_.shape()[x_axis], period_ > 0,
                       visit_stretch);
}

std::vector<bw::Box> ModelRows::stored_boxes(const bw::Box& cells) const {
  std::vector<bw::Box> boxes;
  for_each_stored_box(cells, [&](const bw::Box& box, std::int64_t) { boxes.push_back(box); });
  return boxes;
}

void ModelRows::select(const bw::Box& cells) {
  if (cells == selected_) return;
  std::vector<Part> parts;
  for_each_stored_box(cells, [&](const bw::Box& box, std::int64_t column) {
    for (bw::Piece& piece : variable_.view(box)) {
      Rect rect = Rect::of(piece.box);
      rect.first_column += column - box.lower[x_axis];
      parts.push_back({std::move(piece), rect});
    }
  });
  std::ranges::sort(parts, {}, [](const Part& part) { return part.rect.first_column; });
  parts_ = std::move(parts);
  selected_ = cells;
}

template <class T>
const std::byte* ModelRows::unpack(std::int64_t row, std::int64_t first_column,
                                   std::int64_t columns, T* out) const {
  const std::int64_t rows_ahead = columns <= 2 * lanes ? 12 : 3;
  const std::byte* later = nullptr;
  std::int64_t done = 0;
  for (const auto& [piece, rect] : parts_) {
    const std::int64_t west = std::max(first_column, rect.first_column);
    const std::int64_t count =
        std::min(first_column + columns, rect.first_column + rect.columns) - west;
    if (count <= 0 || !rect.has_row(row)) continue;
    const std::byte* cells = piece.first + (row - rect.first_row) * piece.strides[y_axis] +
                             (west - rect.first_column) * piece.strides[x_axis];
    if (2 * count >= columns) later = cells + rows_ahead * piece.strides[y_axis];
    // The pieces of a row come from west to east.
    std::fill(out + done, out + (west - first_column), undefined);
    piece.encoding->unpack(cells, count, out + (west - first_column));
    done = west - first_column + count;
  }
  std::fill(out + done, out + columns, undefined);
  return later;
}

template const std::byte* ModelRows::unpack(std::int64_t, std::int64_t, std::int64_t, float*) const;
template const std::byte* ModelRows::unpack(std::int64_t, std::int64_t, std::int64_t,
                                            double*) const;

}  // namespace census
