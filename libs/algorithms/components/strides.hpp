#pragma once

#include <blockwork/algorithms/field.hpp>
#include <blockwork/algorithms/runs.hpp>

namespace bw::components {

// How far apart the cells of one row of `layout` are in `values`. That is more than 1 if the row
// does not lie along the last axis. Throws std::out_of_range unless the values cover the layout.
inline std::int64_t row_stride(const Values& values, const RunLayout& layout) {
  if (values.box().intersect(layout.box()) != layout.box()) {
    throw std::out_of_range("an array does not cover the cells that are labelled");
  }
  const Coords shape = values.box().shape();
  std::int64_t stride = 1;
  for (int axis = layout.row_axis() + 1; axis < shape.size(); ++axis) stride *= shape[axis];
  return stride;
}

}  // namespace bw::components
