#pragma once

// The words of this folder:
//
//   run         consecutive cells of one row that are to be labelled (LabelRun)
//   patch       runs that are connected through their nearest rows alone
//   component   connected runs, as far as one block or one group of blocks can see
//   region      a component that is complete, since it continues in no other block
//   snapshot    the cells at one position along the track axis, which is usually time
//   step        a direction from a block to a neighbor, across a face, an edge or a corner
//   exit, entry the two sides of a border between blocks; a step leaves one and reaches the other
//   port        the number by which a component is known on an exit
//   break       a position along an axis across which nothing connects
//
// How a labelling works, in order:
//
// 1. local.hpp     Each block finds the components of its own runs, and the runs on its borders.
// 2. borders.cpp   One exchange tells each block which of its components touch a neighbor's.
// 3. join.hpp      A collector joins the components of several blocks. Without tracks there is a
//                  tree of collectors (tree.cpp), and a region stays where it becomes complete.
//                  With tracks, each snapshot has one collector (collectors.hpp).
// 4. tracks.hpp    The collectors of consecutive snapshots link their regions (tracking.cpp).
// 5. sliding_tracks.cpp  In a job that slides, each window is then linked to the one before.

#include <blockwork/algorithms/connected_components.hpp>
#include <blockwork/detail/tile_map.hpp>

#include "algorithms/components/runs.hpp"

namespace bw::components {

// A step to a neighboring block: -1, 0 or 1 along each axis.
struct Step {
  Coords along;
  int axes = 0;          // how many of those are not 0
  bool forward = false;  // the first of them is 1, so it leads to a later block in C order
};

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

  // Whether the cells at this position are cut off from those before them.
  bool is_break(int axis, std::int64_t position) const;
  // Whether `sign` times `step` leads out of the box across a break.
  bool crosses_break(const Box& box, const Step& step, int sign) const;

  std::int64_t index_of(const Coords& cell) const;

  // Of a rule for links that depends on nothing but these settings.
  Bytes identity_of(const std::string& rule) const {
    return to_bytes(rule, decomposition.grid(), options, slides);
  }

  Decomposition decomposition;
  ComponentOptions options;  // with the breaks in order
  Regroup regroup;
  bool slides = false;  // so no block keeps anything from one window to the next
  // The forward steps that cross a border between blocks. Each pair of neighboring cells is found
  // once, by the block that such a step leads to.
  std::vector<Step> directions;
  std::optional<detail::TileRoutes> joins;  // on a grid of tiles: see tile_sides.hpp
};

using SharedSettings = std::shared_ptr<const Settings>;

}  // namespace bw::components
