#pragma once

// The census's ghost swap. Unlike Job::swap_ghosts it needs no array with a margin around it:
// ghosts are used straight from the messages that brought them.

#include <blockwork/block.hpp>
#include <blockwork/links.hpp>
#include <map>

#include "census/input/source.hpp"

namespace census {

// Some of a block's ghosts, through all the levels of a batch.
struct Patch {
  std::int64_t snapshot = 0;
  Rect rect;  // across the seam, its columns lie outside the grid
  Velocities cells;
};

// The cells of a block that lie in the ghost layers of others, by the block that needs them.
using BoundaryCells = std::map<bw::BlockId, std::vector<Patch>>;

// Links each block to those whose ghost layers hold any of its cells. Blocks whose readers have a
// margin need `only_seam`.
bw::Links ghost_links(const bw::Decomposition& decomposition, bool only_seam);

// The parts of a block that lie in ghost layers.
class BoundaryRects {
 public:
  BoundaryRects(const bw::Block& block, const bw::Links& links, bool only_seam = false);

  // Adds their cells, through all levels of the reader's box, to `boundary_cells`.
  void copy(Reader& reader, const bw::Box& box, std::int64_t snapshot,
            BoundaryCells& boundary_cells) const;

 private:
  std::vector<Rect> rects_;
  std::vector<std::pair<bw::BlockId, Rect>> destinations_;
};

// Reads the boundary cells of some of the block's levels. `box` is as wide and as long in time as
// the block.
BoundaryCells read_boundary_cells(Source& source, const bw::Box& box, const bw::Block& block,
                                  const bw::Links& links);

}  // namespace census
