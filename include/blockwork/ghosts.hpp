#pragma once

#include <blockwork/array.hpp>
#include <blockwork/block.hpp>
#include <blockwork/links.hpp>
#include <blockwork/messages.hpp>

namespace bw::detail {

// Copies cells from the blocks that own them into the ghost layers of others. A layer may be wider
// than a block, and may wrap around a periodic axis more than once. Ghost cells that lie outside
// the grid are left as they are.
class GhostSwap {
 public:
  // Throws BadInput if there are ghosts along the axis of the windows.
  GhostSwap(const Decomposition& decomposition, Neighbors neighbors);

  const Links& links() const { return links_; }

  // Every array covers the block's ghost_bounds(); throws otherwise.
  void send(const Block& block, std::span<const Cells> arrays, OutboxBuffers& buffers) const;
  void receive(const Block& block, std::span<const Cells> arrays,
               std::span<const Envelope> envelopes) const;

 private:
  class Geometry;

  std::shared_ptr<const Geometry> geometry_;
  Links links_;
};

}  // namespace bw::detail
