#pragma once

// Which block sends what it found to which, once the cores are labelled.

#include <blockwork/links.hpp>
#include <optional>

#include "census/geometry.hpp"

namespace census {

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
