#pragma once

#include "census/input/model_grid.hpp"
#include "census/input/source.hpp"

namespace census {

// Unpacks, a row at a time, part of one level of one of a model's variables. Its columns
// wrap at the seam. What lies outside the variable is undefined.
class ModelRows {
 public:
  ModelRows(const ModelGrid& model, const bw::Variable& variable);

  // Holds the chunks of a box of one level, until another box is selected.
  void select(const bw::Box& cells);

  // Some columns of a row of that box. Returns where most of a later row is stored, or null. Rows
  // lie too far apart for the processor to foresee, so the caller does well to prefetch that.
  template <class T>
  const std::byte* unpack(std::int64_t row, std::int64_t first_column, std::int64_t columns,
                          T* out) const;

  // The boxes of the variable that hold a box of cells.
  std::vector<bw::Box> stored_boxes(const bw::Box& cells) const;

 private:
  struct Part {
    bw::Piece piece;
    Rect rect;  // across the seam, its columns lie outside the grid
  };

  void for_each_stored_box(const bw::Box& cells, const auto& visit) const;

  const bw::Variable& variable_;
  std::int64_t period_;  // 0 unless the grid is periodic
  bw::Box selected_;
  std::vector<Part> parts_;
};

}  // namespace census
