#pragma once

#include "census/input/source.hpp"

namespace census {

// The part of a box of cells for which there may be values. A face beyond the last cell goes with
// that cell.
bw::Box stored_box(const ModelGrid& model, const bw::Variable& values, bw::Box box);

// Unpacks, a row at a time, part of one level of one of a model's variables. Its columns
// wrap at the seam. What lies outside the variable is undefined.
class ModelRows {
 public:
  ModelRows(const ModelGrid& model, const bw::Variable& variable);

  // Holds the chunks of a box of one level, until another box is selected.
  void select(const bw::Box& cells);

  // Some columns of a row of that box.
  template <class T>
  void unpack(std::int64_t row, std::int64_t first_column, std::int64_t columns, T* out) const;

  // A rectangle of it, in C order. This is quicker than a row at a time if the rows are short.
  void unpack(const Rect& rect, float* out);

  // Adds the stored cells of one of its rows.
  void expect(std::int64_t row, PrefetchQueue& queue) const;

 private:
  struct Part {
    bw::ChunkView view;
    Rect rect;  // across the seam, its columns lie outside the grid

    const std::byte* at(std::int64_t row, std::int64_t column) const {
      return view.first + (row - rect.first_row) * view.strides[y_axis] +
             (column - rect.first_column) * view.strides[x_axis];
    }
    // Copies the cells of a variable whose last axis is not x.
    void put_in_rows();
  };

  const Axes& axes_;
  const bw::Variable& variable_;
  bw::Box selected_;
  std::vector<Part> parts_;
  std::vector<std::byte> gathered_;
};

}  // namespace census
