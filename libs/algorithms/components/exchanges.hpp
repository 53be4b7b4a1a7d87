#pragma once

#include "algorithms/components/block_state.hpp"

namespace bw::components {

using Exchanges = std::vector<Labeller::Exchange>;

// Gives each of a block's snapshots its exits, its entries and its overlaps.
Labeller::Exchange border_exchange(const SharedSettings& settings);

// The exchanges that follow that one: the first list without tracks, and the second with them.
Exchanges tree_exchanges(const SharedSettings& settings);
Exchanges collector_exchanges(const SharedSettings& settings);

// Where a block keeps its part of this snapshot for the join of windows that slide. Null if the job
// does not slide, or if no track can lead from that snapshot into another window.
SeamPart* seam_part_of(BlockState& state, std::int64_t snapshot, const Block& block,
                       const Settings& settings);

}  // namespace bw::components
