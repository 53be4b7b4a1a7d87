#pragma once

// The work of a snapshot's collector: its cost follows the number of eddies, not of cells.

#include "census/analysis/fragments.hpp"
#include "census/catalog.hpp"

namespace census {

// Which eddy each fragment of a snapshot became, or `no_eddy`.
struct EddyLookup {
  std::int64_t snapshot = 0;
  std::vector<std::uint32_t> block_starts;
  std::vector<std::uint32_t> eddy_of;

  std::uint32_t eddy(std::size_t block, std::uint32_t fragment) const {
    return eddy_of[block_starts[block] + fragment];
  }
};

struct Collected {
  EddyLookup lookup;
  std::vector<Eddy> eddies;                    // sorted by first cell
  std::vector<std::vector<Overlap>> overlaps;  // as each block found them
};

// Joins the fragments of one snapshot, found by consecutive blocks from `first_block` on.
Collected collect_eddies(std::vector<BlockComponents> blocks, bw::BlockId first_block,
                         const Geometry& geometry, std::int64_t min_cells);

// Step 5 of census.md: sets each eddy's `previous`, given the lookup of the snapshot before.
void link_eddies(const EddyLookup& before, Collected& now);

}  // namespace census
