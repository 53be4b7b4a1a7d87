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
    : model_(model), variable_(variable) {}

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

void ModelRows::select(const bw::Box& cells, ValueRange* range) {
  std::vector<Part> parts;
  for (const bw::StoredPart& stored : model_.axes.stored_parts(variable_, cells)) {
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
  band_ = {};
  selected_ = cells;
  is_in_sea_ = {};
  if (!parts_.empty()) unpacker_ = {*parts_[0].view.encoding, range};  // A level lies in one file.
}

void ModelRows::find_band(std::int64_t row, std::int64_t first_column, std::int64_t columns) {
  band_ = {row, first_column, INT32_MAX, columns};
  pieces_.clear();
  std::int64_t next = first_column;
  for (const Part& part : parts_) {
    const Rect common = band_.intersect(part.rect);
    if (common.cells() == 0) continue;
    band_.rows = common.first_row > row ? common.first_row - row : common.rows;
    if (common.first_row > row) continue;
    if (common.first_column > next) pieces_.push_back({{}, common.first_column - next});
    pieces_.push_back(
        {{part.at(row, common.first_column), part.view.strides[y_axis]}, common.columns});
    next = common.first_column + common.columns;
  }
  if (next < first_column + columns) pieces_.push_back({{}, first_column + columns - next});
}

void ModelRows::check_valid_range(const std::byte* stored, std::int64_t row, std::int64_t column,
                                  std::int64_t count) {
  for (std::size_t field = 0; field < model_.fields.size() && !is_in_sea_; ++field) {
    if (&variable_ == &model_.fields[field].values)
      is_in_sea_ = model_.sea_filter(field, selected_);
  }
  if (!is_in_sea_) is_in_sea_ = ModelGrid::is_sea_in_mask;
  const Part& part = *std::ranges::find_if(parts_, [&](const Part& one) {
    return one.rect.intersect({row, column, 1, 1}).cells() > 0;
  });
  bw::Coords first = part.view.box.lower;
  const bw::StoredPart place{part.view.box, part.rect.first_row - first[y_axis],
                             part.rect.first_column - first[x_axis]};
  first[y_axis] = row - place.row_shift;
  first[x_axis] = column - place.column_shift;
  variable_.check_valid_range(*part.view.encoding, stored, first, count,
                              place.as_stored(is_in_sea_));
}

void ModelRows::prefetch(const Rect& rect) const {
  for (const Part& part : parts_) {
    const Rect common = rect.intersect(part.rect);
    for (std::int64_t j = 0; common.columns > 0 && j < common.rows; ++j) {
      census::prefetch(part.at(common.first_row + j, common.first_column),
                       common.columns * part.view.strides[x_axis]);
    }
  }
}

}  // namespace census
