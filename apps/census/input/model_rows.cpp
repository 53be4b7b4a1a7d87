#include "census/input/model_rows.hpp"

#include <algorithm>
#include <blockwork/grids/seam.hpp>

#include "census/kernel.hpp"

namespace census {

bw::Box stored_box(const ModelGrid& model, const bw::Variable& values, bw::Box box) {
  if (box.cells() == 0) return box;
  for (const Axis axis : {y_axis, x_axis}) {
    if (box.upper[axis] == model.axes.shape()[axis]) ++box.upper[axis];
  }
  return box.intersect(values.box());
}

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
    for (bw::ChunkView& view : variable_.view(box)) {
      Rect rect = Rect::of(view.box);
      rect.first_column += column - box.lower[x_axis];
      parts.push_back({std::move(view), rect});
    }
  });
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
