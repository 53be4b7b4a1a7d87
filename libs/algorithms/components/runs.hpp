#pragma once

// Comparing lists of runs.

#include <algorithm>
#include <blockwork/algorithms/runs.hpp>
#include <blockwork/bytes.hpp>
#include <vector>

namespace bw::components {

using Runs = std::span<const LabelRun>;
inline constexpr std::uint32_t none = LabelRun::no_component;

// Calls `visit(i, j, cells)` wherever a[i], moved on by `shift`, overlaps a b[j] of its kind.
void for_each_overlap(Runs a, std::int64_t shift, Runs b, const auto& visit) {
  for (std::size_t i = 0, j = 0; i < a.size() && j < b.size();) {
    const std::int64_t a_end = a[i].end + shift;
    const std::int64_t b_end = b[j].end;
    const std::int64_t begin = std::max<std::int64_t>(a[i].begin + shift, b[j].begin);
    const std::int64_t end = std::min(a_end, b_end);
    if (begin < end && a[i].kind == b[j].kind) visit(i, j, end - begin);
    i += a_end <= b_end ? 1 : 0;
    j += b_end <= a_end ? 1 : 0;
  }
}

// The same as `visit(i, j)`, and also where one ends just as the other begins.
void for_each_touch(Runs a, std::int64_t shift, Runs b, const auto& visit) {
  std::size_t first = 0;
  for (std::size_t i = 0; i < a.size(); ++i) {
    while (first < b.size() && b[first].end < a[i].begin + shift) ++first;
    for (std::size_t j = first; j < b.size() && b[j].begin <= a[i].end + shift; ++j) {
      if (a[i].kind == b[j].kind) visit(i, j);
    }
  }
}

// The distance from a row to another one in which its cells may have neighbors.
struct RowShift {
  std::int64_t offset = 0;
  // The connectivity lets neighbors differ along this many axes besides those that separate the two
  // rows. If it is not 0, cells in adjacent columns are neighbors too.
  int spare_axes = 0;
};

// The rows to compare in a box, for cells that may differ along `reach` axes. The row itself has
// offset 0.
class RowShifts {
 public:
  RowShifts(const RunLayout& layout, int reach);

  const RowShift* begin() const { return shifts_.data(); }
  const RowShift* end() const { return shifts_.data() + count_; }

 private:
  static_assert(max_axes == 4);
  std::array<RowShift, 3 * 3 * 3> shifts_;  // a vector's allocation would slow small blocks
  std::size_t count_ = 0;
};

// Calls `visit(i, j)` wherever a[i] has a neighbor in b[j], in the row that `shift` leads to.
void for_each_neighbor(Runs a, const RowShift& shift, Runs b, const auto& visit) {
  if (shift.spare_axes > 0) return for_each_touch(a, shift.offset, b, visit);
  for_each_overlap(a, shift.offset, b,
                   [&](std::size_t i, std::size_t j, std::int64_t /*cells*/) { visit(i, j); });
}

}  // namespace bw::components
