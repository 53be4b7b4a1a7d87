#pragma once

// Comparing lists of runs, and packing them for a message.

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

// A step to a neighboring cell or block: -1, 0 or 1 along each axis.
struct Step {
  Coords along;
  int axes = 0;          // how many of those are not 0
  bool forward = false;  // the first of them is 1, so it leads to a later cell in C order
};

// All steps that change at most `max_changes` of the axes that `may_change`, the empty one
// included.
std::vector<Step> steps_along(const std::vector<bool>& may_change, int max_changes);

// How far away a row lies whose cells may be neighbors of those of another.
struct RowShift {
  std::int64_t offset = 0;
  bool diagonal = false;  // its cells are also neighbors of those one column to either side
};

// The rows to compare in a box, for cells that may differ along `reach` axes. The row itself has
// offset 0.
std::vector<RowShift> row_shifts(const RunLayout& layout, int reach);

// Calls `visit(i, j)` wherever a[i] has a neighbor in b[j], in the row that `shift` leads to.
void for_each_neighbor(Runs a, const RowShift& shift, Runs b, const auto& visit) {
  if (shift.diagonal) return for_each_touch(a, shift.offset, b, visit);
  for_each_overlap(a, shift.offset, b,
                   [&](std::size_t i, std::size_t j, std::int64_t /*cells*/) { visit(i, j); });
}

// About three bytes for a run. Unpacking throws Malformed.
Bytes pack_runs(Runs runs);
std::vector<LabelRun> unpack_runs(const Bytes& bytes);

}  // namespace bw::components
