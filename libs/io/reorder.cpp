#include "io/reorder.hpp"

#include <algorithm>
#include <blockwork/kernel.hpp>
#include <cstring>
#include <memory>
#include <queue>
#include <utility>
#include <vector>

namespace bw::io {
namespace {

// The compiler turns these interleaved stores into byte shuffles of whole vectors.
template <int Width>
BW_KERNEL void interleave(const std::byte* __restrict in, std::size_t count,
                          std::byte* __restrict out) {
  for (std::size_t i = 0; i < count; ++i) {
    for (int byte = 0; byte < Width; ++byte) out[i * Width + byte] = in[byte * count + i];
  }
}

template <int Width>
void gather(const std::byte* first, std::int64_t stride, std::int64_t count, std::byte* out) {
  for (std::int64_t i = 0; i < count; ++i) std::memcpy(out + i * Width, first + i * stride, Width);
}

// A buffer that is being overwritten from its start, while its old bytes are still being taken, in
// any order. They are kept in pages, and a page that is in the way moves to the place of one that
// has been taken. It copies with memmove, since GCC makes a slower string instruction of a memcpy
// whose size it can bound.
class OverwrittenBuffer {
 public:
  static constexpr std::size_t page_bytes = 4096;

  explicit OverwrittenBuffer(std::span<std::byte> bytes) : bytes_(bytes) {
    for (std::size_t first = 0; first < bytes.size(); first += page_bytes) {
      occupants_.push_back(pages_.size());
      pages_.push_back({pages_.size(), std::min(page_bytes, bytes.size() - first)});
    }
    // The last place may be too short for another page.
    move_out(pages_.size() - 1);
  }

  // Each of the old bytes may be taken once.
  void take(std::size_t offset, std::span<std::byte> out) {
    while (!out.empty()) {
      Page& page = pages_[offset / page_bytes];
      const std::size_t count = std::min(out.size(), page_bytes - offset % page_bytes);
      std::memmove(out.data(), address_of(page.place) + offset % page_bytes, count);
      offset += count;
      out = out.subspan(count);
      page.bytes_left -= count;
      if (page.bytes_left > 0) continue;
      occupants_[page.place] = nobody;
      free_places_.push(page.place);
    }
  }

  // The next bytes of the buffer, for the caller to overwrite.
  std::span<std::byte> overwrite(std::size_t bytes) {
    std::size_t place = cleared_places();
    written_bytes_ += bytes;
    for (; place < cleared_places(); ++place) move_out(place);
    return bytes_.subspan(written_bytes_ - bytes, bytes);
  }

 private:
  static constexpr std::size_t nobody = SIZE_MAX;
  struct Page {
    std::size_t place;  // those beyond the buffer's own are spare ones
    std::size_t bytes_left;
  };

  std::size_t cleared_places() const { return (written_bytes_ + page_bytes - 1) / page_bytes; }
  std::byte* address_of(std::size_t place) const {
    return place < pages_.size() ? &bytes_[place * page_bytes]
                                 : spare_[place - pages_.size()].get();
  }

  void move_out(std::size_t place) {
    const std::size_t page = std::exchange(occupants_[place], nobody);
    if (page == nobody) return;
    const std::size_t target = take_free_place();
    std::memmove(address_of(target), address_of(place),
                 std::min(page_bytes, bytes_.size() - page * page_bytes));
    occupants_[target] = page;
    pages_[page].place = target;
  }

  // Takes the last free place, since that is the last to be overwritten.
  std::size_t take_free_place() {
    if (free_places_.empty() || free_places_.top() < std::min(cleared_places(), pages_.size())) {
      spare_.push_back(std::make_unique_for_overwrite<std::byte[]>(page_bytes));
      occupants_.push_back(nobody);
      return occupants_.size() - 1;
    }
    const std::size_t place = free_places_.top();
    free_places_.pop();
    return place;
  }

  std::span<std::byte> bytes_;
  std::size_t written_bytes_ = 0;
  std::vector<Page> pages_;
  std::vector<std::size_t> occupants_;  // the page in each place
  std::priority_queue<std::size_t> free_places_;
  std::vector<std::unique_ptr<std::byte[]>> spare_;
};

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

void unshuffle(std::span<const std::byte> in, std::size_t element_bytes, std::span<std::byte> out) {
  const std::size_t count = element_bytes > 1 ? in.size() / element_bytes : 0;
  if (element_bytes == 2) {
    interleave<2>(in.data(), count, out.data());
  } else if (element_bytes == 4) {
    interleave<4>(in.data(), count, out.data());
  } else if (element_bytes == 8) {
    interleave<8>(in.data(), count, out.data());
  } else {
    for (std::size_t i = 0; i < count * element_bytes; ++i) {
      out[i] = in[i % element_bytes * count + i / element_bytes];
    }
  }
  // What does not make a whole element is stored as it is.
  std::ranges::copy(in.subspan(count * element_bytes), out.data() + count * element_bytes);
}

void unshuffle_in_place(std::span<std::byte> bytes, std::size_t element_bytes) {
  const std::size_t count = element_bytes > 1 ? bytes.size() / element_bytes : 0;
  if (count == 0) return;
  OverwrittenBuffer buffer(bytes.first(count * element_bytes));
  const std::size_t step = std::min(count, OverwrittenBuffer::page_bytes);
  std::vector<std::byte> tile(step * element_bytes);
  for (std::size_t first = 0; first < count; first += step) {
    const std::size_t elements = std::min(step, count - first);
    const std::span shuffled = std::span(tile).first(elements * element_bytes);
    for (std::size_t byte = 0; byte < element_bytes; ++byte) {
      buffer.take(byte * count + first, shuffled.subspan(byte * elements, elements));
    }
    unshuffle(shuffled, element_bytes, buffer.overwrite(shuffled.size()));
  }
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
