#pragma once

#include "census/input/row_unpacker.hpp"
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

  // Holds the chunks of a box of one level, until another box is selected. The floats that are
  // unpacked from it are noted in `range`, if there is one.
  void select(const bw::Box& cells, ValueRange* range = nullptr);

  // Some columns of a row of that box. It is quickest for the same columns of one row after
  // another. Throws BadInput for a value that contradicts its valid range, unless it is on land.
  template <class T>
  void unpack(std::int64_t row, std::int64_t first_column, std::int64_t columns, T* out) {
    if (!band_.has_row(row) || band_.first_column != first_column || band_.columns != columns)
      find_band(row, first_column, columns);
    for (std::int64_t column = first_column; const auto& [stored, count] : pieces_) {
      bool is_doubtful = false;
      if (stored.first == nullptr) {
        std::fill_n(out, count, undefined);
      } else if constexpr (std::is_same_v<T, float>) {
        is_doubtful =
            unpacker_({stored.row(row - band_.first_row), stored.stride_bytes}, count, out);
      } else {
        is_doubtful =
            parts_[0].view.encoding->unpack(stored.row(row - band_.first_row), count, out);
      }
      if (is_doubtful) check_valid_range(stored.row(row - band_.first_row), row, column, count);
      column += count;
      out += count;
    }
  }

  void prefetch(const Rect& rect) const;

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

  // Adjacent columns of a band, which lie in one part or else have no stored cells.
  struct Piece {
    Plane stored;
    std::int64_t columns = 0;
  };

  void find_band(std::int64_t row, std::int64_t first_column, std::int64_t columns);
  void check_valid_range(const std::byte* stored, std::int64_t row, std::int64_t column,
                         std::int64_t count);

  const ModelGrid& model_;
  const bw::Variable& variable_;
  bw::Box selected_;
  bw::Variable::CellFilter is_in_sea_;  // of the selected box, once it has been needed
  std::vector<Part> parts_;             // from west to east
  RowUnpacker unpacker_;
  Rect band_;  // some rows that all consist of the same pieces
  std::vector<Piece> pieces_;
};

}  // namespace census
