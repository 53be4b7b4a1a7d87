#include "io/reorder.hpp"

#include <algorithm>
#include <cstring>

namespace bw::io {
namespace {

template <int Width>
void gather(const std::byte* first, std::int64_t stride, std::int64_t count, std::byte* out) {
  for (std::int64_t i = 0; i < count; ++i) std::memcpy(out + i * Width, first + i * stride, Width);
}

}  // namespace

Coords c_strides(const Coords& shape, std::int64_t cell_bytes) {
  Coords strides = shape;
  for (int axis = shape.size() - 1; axis >= 0; cell_bytes *= shape[axis--]) {
    strides[axis] = cell_bytes;
  }
  return strides;
}

std::int64_t index_of(const Coords& cell, const Coords& shape) {
  std::int64_t index = 0;
  for (int axis = 0; axis < shape.size(); ++axis) index = index * shape[axis] + cell[axis];
  return index;
}

Coords cell_of(std::int64_t index, const Coords& shape) {
  Coords cell = shape;
  for (int axis = shape.size() - 1; axis >= 0; index /= shape[axis--]) {
    cell[axis] = index % shape[axis];
  }
  return cell;
}

void gather_cells(const std::byte* first, std::int64_t stride, std::int64_t count,
                  std::int64_t cell_bytes, std::byte* out) {
  if (stride == cell_bytes) {
    std::memcpy(out, first, count * cell_bytes);
    return;
  }
  const auto kernel = cell_bytes == 1   ? gather<1>
                      : cell_bytes == 2 ? gather<2>
                      : cell_bytes == 4 ? gather<4>
                                        : gather<8>;
  kernel(first, stride, count, out);
}

void untranspose(std::span<const std::byte> in, const Coords& shape,
                 std::span<const std::uint32_t> order, std::span<std::byte> out) {
  const std::int64_t cell_bytes = std::ssize(out) / shape.product();
  Coords strides = shape;
  std::int64_t stride = cell_bytes;
  for (auto axis = order.rbegin(); axis != order.rend(); stride *= shape[*axis++]) {
    strides[*axis] = stride;
  }
  // Narrow strips, so that the lines of memory that one row touches are still cached for the next.
  constexpr std::int64_t strip_columns = 64;
  const int last = shape.size() - 1;
  Box strip{cell_of(0, shape), shape};
  for (; strip.lower[last] < shape[last]; strip.lower[last] += strip_columns) {
    const std::int64_t columns = std::min(strip_columns, shape[last] - strip.lower[last]);
    for_each_row(strip, [&](const Coords& cell) {
      const std::byte* first = in.data();
      for (int axis = 0; axis <= last; ++axis) first += cell[axis] * strides[axis];
      gather_cells(first, strides[last], columns, cell_bytes,
                   out.data() + index_of(cell, shape) * cell_bytes);
    });
  }
}

}  // namespace bw::io
