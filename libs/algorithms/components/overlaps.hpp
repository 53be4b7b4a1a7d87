#pragma once

// Finds which runs of two lists overlap or touch. The order in which it finds them depends on the
// processor, so nothing that a block keeps or sends may depend on that order.

#include "algorithms/components/runs.hpp"

namespace bw::components {

// The overlaps of the runs of `a`, moved on by `shift`, with the runs of `b` that are of their
// kind. Every run counts as `extra_cells` longer at its end, and must not then reach into the next.
struct OverlapSearch {
  static constexpr std::size_t batch_size = 512;

  // For each overlap: the `component` of both runs, and the number of cells that they share.
  struct Batch {
    std::array<std::uint32_t, batch_size> a;
    std::array<std::uint32_t, batch_size> b;
    std::array<std::uint32_t, batch_size> cells;
  };

  // Finds some more overlaps, and drops the runs that it has finished with. Returns how many it
  // found, which is 0 only at the end.
  std::size_t next(Batch& batch);

  Runs a;
  std::int64_t shift = 0;
  Runs b;
  std::uint32_t extra_cells = 0;
};

// Calls `visit(component_in_a, component_in_b, cells)` for each overlap.
void for_each_overlap(OverlapSearch search, const auto& visit) {
  OverlapSearch::Batch batch;
  while (const std::size_t count = search.next(batch)) {
    for (std::size_t i = 0; i < count; ++i) visit(batch.a[i], batch.b[i], batch.cells[i]);
  }
}

// Calls `visit(component_in_a, component_in_b)` at least once wherever a run of `a` has a neighbor
// in `b`, in the row that `shift` leads to. `are_apart` promises that in neither list a run begins
// where another ends, which makes it quicker.
void for_each_neighbor(Runs a, const RowShift& shift, Runs b, bool are_apart, const auto& visit) {
  // Runs that meet at a corner overlap once they are one cell longer, or are moved sideways by one.
  const bool has_corners = shift.spare_axes > 0;
  const int reach = has_corners && !are_apart ? 1 : 0;
  for (int sideways = -reach; sideways <= reach; ++sideways) {
    for_each_overlap({a, shift.offset + sideways, b, has_corners && are_apart ? 1U : 0U},
                     [&](std::uint32_t in_a, std::uint32_t in_b, std::uint32_t /*cells*/) {
                       visit(in_a, in_b);
                     });
  }
}

}  // namespace bw::components
