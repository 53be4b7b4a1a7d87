#pragma once

#include <blockwork/grid.hpp>
#include <span>

namespace bw::io {

// The strides, in bytes, of an array in C order.
Coords c_strides(const Coords& shape, std::int64_t cell_bytes);

// Between a cell and its index in C order.
std::int64_t index_of(const Coords& cell, const Coords& shape);
Coords cell_of(std::int64_t index, const Coords& shape);

// Calls `visit` with the first cell of each row of a box, in C order.
void for_each_row(const Box& box, auto visit) {
  if (box.cells() == 0) return;
  for (Coords cell = box.lower;;) {
    visit(cell);
    int axis = cell.size() - 2;
    for (; axis >= 0 && ++cell[axis] == box.upper[axis]; --axis) cell[axis] = box.lower[axis];
    if (axis < 0) return;
  }
}

// Makes adjacent `count` cells that lie `stride` bytes apart.
void gather_cells(const std::byte* first, std::int64_t stride, std::int64_t count,
                  std::int64_t cell_bytes, std::byte* out);

// Puts in C order the cells of an array of this shape whose axes were stored in `order`, which is a
// permutation of them.
void untranspose(std::span<const std::byte> in, const Coords& shape,
                 std::span<const std::uint32_t> order, std::span<std::byte> out);

}  // namespace bw::io
