#pragma once

#include "census/input/model_grid.hpp"
#include "census/input/source.hpp"

namespace census {

// Unpacks, a row at a time, a rectangle of one level of one of a model's variables. Its columns
// wrap at the seam. What lies outside the variable is undefined.
class ModelRows {
 public:
  ModelRows(const ModelGrid& model, const bw::Variable& variable);

  // Holds the chunks of the rectangle until the next call.
  void select(std::int64_t snapshot, std::int64_t level, const Rect& rect);

  // Of the whole grid. `out` has room for the rectangle's columns.
  template <class T>
  void unpack(std::int64_t row, T* out) const;

  // The boxes of the variable that hold a box of cells.
  std::vector<bw::Box> stored_boxes(const bw::Box& cells) const;

 private:
  // Where a piece's first cell goes in a row.
  struct Part {
    bw::Piece piece;
    std::int64_t offset;
  };

  void for_each_stored_box(const bw::Box& cells, const auto& visit) const;

  const bw::Variable& variable_;
  std::int64_t period_;  // 0 unless the grid is periodic
  std::int64_t columns_ = 0;
  std::int64_t stored_columns_ = 0;
  std::vector<Part> parts_;
};

}  // namespace census
