#pragma once

// How a labelling works, in the order of its steps:
//
// 1. local.hpp     Each block finds the components of its own runs, and the runs on its borders.
// 2. borders.hpp   One exchange tells each block which of its components touch a neighbor's.
// 3. join.hpp      A collector joins the components of several blocks. Without tracks there is a
//                  tree of collectors (tree.hpp), and a region stays where it becomes complete.
//                  With tracks, each snapshot has one collector (collectors.hpp).
// 4. tracks.hpp    The collectors of consecutive snapshots link their regions.

#include <blockwork/algorithms/connected_components.hpp>

#include "algorithms/components/runs.hpp"

namespace bw::components {

// What is the same for every block, and is known before the job runs.
struct Settings {
  // Throws BadInput.
  Settings(Decomposition decomposition, const ComponentOptions& options, Regroup regroup);

  // Without tracks the block is one snapshot, whose number is 0.
  std::int64_t first_snapshot(const Box& bounds) const;
  std::int64_t snapshot_count(const Box& bounds) const;
  Box snapshot_box(Box bounds, std::int64_t snapshot) const;

  // The block that `sign` times `step` leads to, across any seam; nothing at the edge of the grid.
  std::optional<BlockId> neighbor(Coords position, const Step& step, int sign) const;

  std::int64_t index_of(const Coords& cell) const;

  Decomposition decomposition;
  ComponentOptions options;
  Regroup regroup;
  // The forward steps that cross a border between blocks. Each pair of neighboring cells is found
  // once, by the block that such a step leads to.
  std::vector<Step> directions;
};

using SharedSettings = std::shared_ptr<const Settings>;

}  // namespace bw::components
