#pragma once

// The census's ghost swap. Unlike Job::swap_ghosts it needs no array with a margin around it:
// ghosts are read straight into messages, and are used from where those arrive.

#include <blockwork/block.hpp>
#include <blockwork/detail/tile_map.hpp>
#include <blockwork/links.hpp>
#include <blockwork/messages.hpp>

#include "census/input/source.hpp"

namespace census {

// Some of a block's ghosts, through all the levels of a batch.
struct Patch {
  enum class Kind : std::int32_t {
    beside,
    across_fold,  // It then replaces whatever else the block has of those points.
    around_tear,  // It is only for tears.hpp, and `rect` is where its cells lie in their own tile.
  };

  Rect rect;                           // across the seam, its columns lie outside the grid
  Components<const std::byte*> cells;  // floats in C order, inside a message
  Kind kind = Kind::beside;
};

using GhostMessage = std::span<const std::byte>;

struct GhostRoutes {
  static GhostRoutes of(const bw::Decomposition& decomposition, const Source& source);

  bool only_seam = false;  // and the fold, for blocks whose readers have a margin
  std::optional<bw::Fold> fold{};
  // On a grid of tiles, these are all the routes. Their kinds are those of Patch.
  std::shared_ptr<const bw::detail::TileRoutes> on_tiles{};
};

// Links each block to those whose ghost layers hold any of its cells.
bw::Links ghost_links(const bw::Decomposition& decomposition, const GhostRoutes& routes);

// Sends the cells of `box` that lie in the ghost layers of others. It is as wide as the block, and
// `open` gives a reader for each of its snapshots.
void send_ghosts(const bw::Box& box,
                 const std::function<std::unique_ptr<Reader>(std::int64_t)>& open,
                 const GhostRoutes& routes, const bw::Block& block,
                 bw::Outbox<GhostMessage>& outbox);

// The patches of each snapshot of the same `box`. They are valid while the inbox is.
std::vector<std::vector<Patch>> receive_ghosts(const bw::Box& box, bw::Inbox<GhostMessage>& inbox);

}  // namespace census
