#include "census/input/model_rows.hpp"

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

void ModelRows::select(std::int64_t snapshot, std::int64_t level, const Rect& rect) {
  const bw::Box cells{
      {snapshot, level, rect.first_row, rect.first_column},
      {snapshot + 1, level + 1, rect.first_row + rect.rows, rect.first_column + rect.columns}};
  std::vector<Part> parts;
  stored_columns_ = 0;
  for_each_stored_box(cells, [&](const bw::Box& box, std::int64_t column) {
    stored_columns_ += box.shape()[x_axis];
    for (bw::Piece& piece : variable_.view(box)) {
      const std::int64_t west = column + piece.box.lower[x_axis] - box.lower[x_axis];
      parts.push_back({std::move(piece), west - rect.first_column});
    }
  });
  parts_ = std::move(parts);
  columns_ = rect.columns;
}

template <class T>
void ModelRows::unpack(std::int64_t row, T* out) const {
  constexpr std::int64_t rows_ahead = 4;  // rows lie too far apart for the processor to foresee
  if (stored_columns_ < columns_ || row < 0 || row >= variable_.shape()[y_axis]) {
    std::fill_n(out, columns_, undefined);
  }
  for (const auto& [piece, offset] : parts_) {
    const bw::Box& box = piece.box;
    if (row < box.lower[y_axis] || row >= box.upper[y_axis]) continue;
    const std::int64_t count = box.upper[x_axis] - box.lower[x_axis];
    const std::byte* cells = piece.first + (row - box.lower[y_axis]) * piece.strides[y_axis];
    if (row + rows_ahead < box.upper[y_axis]) {
      prefetch(cells + rows_ahead * piece.strides[y_axis], count * piece.strides[x_axis]);
    }
    piece.encoding->unpack(cells, count, out + offset);
  }
}

template void ModelRows::unpack(std::int64_t, float*) const;
template void ModelRows::unpack(std::int64_t, double*) const;

}  // namespace census
