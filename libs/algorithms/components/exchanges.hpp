#pragma once

#include "algorithms/components/block_state.hpp"

namespace bw::components {

using Exchanges = std::vector<Labeller::Exchange>;

// Gives each of a block's snapshots its exits, its entries and its overlaps.
Labeller::Exchange border_exchange(const SharedSettings& settings);

// The exchanges that follow that one: the first list without tracks, and the second with them.
Exchanges tree_exchanges(const SharedSettings& settings);
Exchanges collector_exchanges(const SharedSettings& settings);

// The links for a list of pairs of a sender and a receiver.
Links links_of(std::uint32_t block_count, const std::vector<std::pair<BlockId, BlockId>>& pairs);

}  // namespace bw::components
