#pragma once

#include <blockwork/grid.hpp>
#include <blockwork/grids/seam.hpp>
#include <stdexcept>

// Compiles a function for each width of vector. All give the same bits. The choice among them
// happens too early for the thread sanitizer.
#if defined(__x86_64__) && !defined(__clang__) && !defined(__SANITIZE_THREAD__)
#define GRIDS_KERNEL __attribute__((target_clones("arch=x86-64-v4", "arch=x86-64-v3", "default")))
#else
#define GRIDS_KERNEL
#endif

namespace bw::grids {

// A box seen as a stack of rectangles, along its last two axes.
struct Planes {
  explicit Planes(const Box& box) {
    const int axes = box.lower.size();
    if (axes < 2) throw std::invalid_argument("a field on a model grid has at least two axes");
    first_row = box.lower[axes - 2];
    first_column = box.lower[axes - 1];
    if (box.cells() == 0) return;
    rows = box.upper[axes - 2] - first_row;
    columns = box.upper[axes - 1] - first_column;
    count = box.cells() / (rows * columns);
  }

  std::int64_t end_row() const { return first_row + rows; }
  std::int64_t end_column() const { return first_column + columns; }
  std::int64_t offset(std::int64_t plane, std::int64_t row, std::int64_t column) const {
    return (plane * rows + row - first_row) * columns + column - first_column;
  }

  std::int64_t count = 0;
  std::int64_t first_row = 0;
  std::int64_t first_column = 0;
  std::int64_t rows = 0;
  std::int64_t columns = 0;
};

}  // namespace bw::grids
