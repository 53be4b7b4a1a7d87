#pragma once

// How the grid is cut into blocks, and which block does what.

#include <blockwork/links.hpp>
#include <optional>

#include "census/criteria.hpp"
#include "census/input/source.hpp"

namespace census {

// Without `blocks` the cut depends on the input alone, so the catalog's last digits never depend on
// the number of processes. Throws bw::BadInput.
bw::Grid cut_grid(const Source& source, const Criteria& criteria,
                  const std::optional<bw::Coords>& blocks);

// The first of the consecutive blocks that hold a snapshot.
bw::BlockId first_block_of(const bw::Decomposition& decomposition, std::int64_t snapshot);

// The one among them that joins its fragments into eddies.
bw::BlockId collector_of(const bw::Decomposition& decomposition, std::int64_t snapshot);

// The block that holds the cells just past `block`'s part of `snapshot` along an axis, if any.
std::optional<bw::BlockId> block_after(const bw::Decomposition& decomposition, bw::BlockId block,
                                       std::int64_t snapshot, Axis axis);

bw::Links links_to_blocks_after(const bw::Decomposition& decomposition);
bw::Links links_to_collectors(const bw::Decomposition& decomposition);
bw::Links links_to_next_collectors(const bw::Decomposition& decomposition);

}  // namespace census
