#pragma once

// The census's one ghost swap. Unlike Job::swap_ghosts it needs no margin around a block's cells:
// ghosts are read straight from the messages that brought them, in the file's own encoding.

#include <blockwork/block.hpp>
#include <blockwork/links.hpp>
#include <blockwork/messages.hpp>

#include "census/input/source.hpp"

namespace census {

using GhostCells = std::span<const std::byte>;

// A rectangle of cells, through all the levels of a block in one snapshot.
struct Patch {
  std::int64_t first_row = 0;  // counted from the block's own first, so negative for some ghosts
  std::int64_t first_column = 0;
  std::int64_t rows = 0;
  std::int64_t columns = 0;
  Components<const std::byte*> cells{};
};

// To each block whose ghost layer holds any of a block's cells.
bw::Links ghost_links(const bw::Decomposition& decomposition);

void send_ghosts(const std::vector<Velocities>& own, const Source& source, const bw::Block& block,
                 bw::Outbox<GhostCells>& outbox);

// For each snapshot, the patches that cover the block's ghost bounds as far as the grid goes. They
// point into `own` and the inbox.
std::vector<std::vector<Patch>> receive_ghosts(const std::vector<Velocities>& own,
                                               const Source& source, const bw::Block& block,
                                               const bw::Inbox<GhostCells>& inbox);

}  // namespace census
