#pragma once

// The borders across ComponentOptions::fold. Blocks on its two sides need not line up, so a block
// with cells in the last row has an exit to each block that has a northern neighbor of one of them.
// Such a block has one entry side for all. The runs of both lie in the columns of the receiver.

#include "algorithms/components/local.hpp"

namespace bw::components {

// The directions across the fold come after those of the settings, one for each column of blocks.
// So do those across the joins of tiles, whose runs are compared in the same way.
inline bool crosses_fold(const Border& border, const Settings& settings) {
  return border.direction >= settings.directions.size();
}

// Those to which the block has exits.
std::vector<BlockId> blocks_across_fold(BlockId block, const Settings& settings);
// The blocks for which that function gives `block`.
std::vector<BlockId> senders_across_fold(BlockId block, const Settings& settings);

struct FoldSides {
  std::vector<Side> exits;
  Side entry;
};

// The runs of the sides keep the `component` of the `runs` that they come from.
FoldSides find_fold_sides(Runs runs, const RunLayout& layout, BlockId block,
                          const Settings& settings);

}  // namespace bw::components
