#pragma once

// The census's ghost swap. Unlike Job::swap_ghosts it needs no array with a margin around it:
// ghosts are read straight into messages, and are used from where those arrive.

#include <blockwork/block.hpp>
#include <blockwork/links.hpp>
#include <blockwork/messages.hpp>

#include "census/input/source.hpp"

namespace census {

// Some of a block's ghosts, through all the levels of a batch.
struct Patch {
  Rect rect;                           // across the seam, its columns lie outside the grid
  Components<const std::byte*> cells;  // floats in C order, inside a message
};

using GhostMessage = std::span<const std::byte>;

// Links each block to those whose ghost layers hold any of its cells. Blocks whose readers have a
// margin need `only_seam`.
bw::Links ghost_links(const bw::Decomposition& decomposition, bool only_seam);

// Sends the cells of `box` that lie in the ghost layers of others. It is as wide as the block, and
// `open` gives a reader for each of its snapshots.
void send_ghosts(const bw::Box& box,
                 const std::function<std::unique_ptr<Reader>(std::int64_t)>& open, bool only_seam,
                 const bw::Block& block, bw::Outbox<GhostMessage>& outbox);

// The patches of each snapshot of the same `box`. They are valid while the inbox is.
std::vector<std::vector<Patch>> receive_ghosts(const bw::Box& box, bw::Inbox<GhostMessage>& inbox);

}  // namespace census
