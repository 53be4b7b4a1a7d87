#pragma once

// The borders across the joins of tiles. They work as those across a fold do (fold_sides.hpp). Of
// the two sides of a join, the later one has the entries: a block has one for each of its sides
// that lies there, and the runs of its exits lie along that side.

#include "algorithms/components/local.hpp"

namespace bw::components {

// A route leads from an exit to an entry, and its kind is the TileSide of the entry.
detail::TileRoutes routes_across_joins(const Decomposition& decomposition);

struct TileSides {
  std::vector<Side> exits;
  std::vector<Side> entries;
};

// The runs of the sides keep the `component` of the `runs` that they come from.
TileSides find_tile_sides(Runs runs, const RunLayout& layout, BlockId block,
                          const Settings& settings);

}  // namespace bw::components
