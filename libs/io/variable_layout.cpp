#include "io/variable_layout.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>

namespace bw::io {

Box Segment::to_array(const Box& part) const {
  Box cells{origin, origin};
  for (int axis = 0; axis < origin.size(); ++axis) ++cells.upper[axis];
  for (int axis = 0; axis < axes.size(); ++axis) {
    const auto stored = static_cast<int>(axes[axis]);
    if (stored == Variable::new_axis) continue;
    cells.lower[stored] = origin[stored] + part.lower[axis] - box.lower[axis];
    cells.upper[stored] = origin[stored] + part.upper[axis] - box.lower[axis];
  }
  return cells;
}

Box Segment::from_array(const Box& part) const {
  Box cells = box;
  for (int axis = 0; axis < axes.size(); ++axis) {
    const auto stored = static_cast<int>(axes[axis]);
    if (stored == Variable::new_axis) continue;
    cells.lower[axis] = box.lower[axis] + part.lower[stored] - origin[stored];
    cells.upper[axis] = box.lower[axis] + part.upper[stored] - origin[stored];
  }
  return cells.intersect(box);
}

std::int64_t ChunkPart::span_bytes() const {
  std::int64_t bytes = chunk.array->encoding().cell_bytes();
  for (int axis = 0; axis < strides.size(); ++axis) {
    bytes += (box.upper[axis] - box.lower[axis] - 1) * strides[axis];
  }
  return bytes;
}

ChunkPart ChunkPart::in_whole_chunk() const {
  return {{chunk.array, chunk.index}, box, offset + chunk.range_offset, strides};
}

ChunkView ChunkPart::view(std::shared_ptr<const std::byte> cells, const Encoding& encoding) const {
  const std::byte* first = cells.get();
  return {box, first, strides, &encoding,
          std::make_shared<std::pair<Chunk, std::shared_ptr<const std::byte>>>(chunk,
                                                                               std::move(cells))};
}

void VariableLayout::check_contains(const Box& box) const {
  bool fits = box.lower.size() == shape.size() && box.upper.size() == shape.size();
  for (int axis = 0; fits && axis < shape.size(); ++axis) {
    fits = 0 <= box.lower[axis] && box.lower[axis] <= box.upper[axis] &&
           box.upper[axis] <= shape[axis];
  }
  if (fits) return;
  throw std::out_of_range(fmt::format(
      "the box from ({}) to ({}) is not within '{}', whose shape is ({})",
      fmt::join(box.lower, ", "), fmt::join(box.upper, ", "), info->name, fmt::join(shape, ", ")));
}

std::span<const Segment> VariableLayout::segments_in(const Box& box) const {
  if (box.cells() == 0 && box.upper.size() == shape.size()) return {};
  check_contains(box);
  return {std::ranges::partition_point(
              segments,
              [&](const Segment& s) { return s.box.upper[join_axis] <= box.lower[join_axis]; }),
          std::ranges::partition_point(segments, [&](const Segment& s) {
            return s.box.lower[join_axis] < box.upper[join_axis];
          })};
}

std::vector<ChunkPart> VariableLayout::chunks_in(const Box& box) const {
  std::vector<ChunkPart> parts;
  for (const Segment& segment : segments_in(box)) {
    const StoredArray& array = *segment.array;
    Coords strides = shape;
    for (int axis = 0; axis < shape.size(); ++axis) {
      const auto stored = static_cast<int>(segment.axes[axis]);
      strides[axis] =
          stored == Variable::new_axis ? array.encoding().cell_bytes() : array.strides()[stored];
    }
    const Box wanted = segment.to_array(box.intersect(segment.box));
    for (const std::int64_t chunk : array.chunks_in(wanted)) {
      const Box whole = array.chunk_box(chunk);
      const Box common = whole.intersect(wanted);
      std::int64_t offset = 0;
      for (int axis = 0; axis < whole.lower.size(); ++axis) {
        offset += (common.lower[axis] - whole.lower[axis]) * array.strides()[axis];
      }
      parts.push_back({{segment.array, chunk}, segment.from_array(common), offset, strides});
    }
  }
  return parts;
}

}  // namespace bw::io
