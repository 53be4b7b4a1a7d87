#pragma once

#include <blockwork/grid.hpp>
#include <functional>
#include <optional>
#include <vector>

namespace bw::io {

// Which machine reads a chunk, and how many of its cells blocks will release.
struct ChunkPlan {
  std::optional<std::uint16_t> reader;  // none if each machine reads it for itself
  std::int64_t cells_at_reader = 0;     // its own blocks', and those that it sends to others
  std::int64_t cells_here = 0;          // of this machine's blocks
  std::optional<Box> box_here{};        // the smallest that holds those
  // How often the average cell would be read, if every machine read for itself all that lies
  // between the first and the last cell that it needs.
  double reads_per_cell = 1;
};

// How the blocks of a job lie on a variable that has the shape of the job's grid. A block is
// expected to read its own cells once, with a margin around them that is learned from the boxes
// that blocks ask for. A wrong expectation costs only time or memory. Pure: no I/O, and no clock.
class BlockMap {
 public:
  using MachineOf = std::function<std::uint16_t(BlockId)>;

  // A staggered variable may be one cell longer or shorter than the grid.
  static bool fits(const Coords& shape, const Decomposition& decomposition);
  BlockMap(const Coords& shape, const Decomposition& decomposition);

  // The bounds of that block that meet the box. A halo may reach them in several short windows, and
  // then the middle one is meant. Taking another would widen the margin with every read ahead.
  std::optional<Box> bounds_meeting(BlockId block, const Box& box) const;
  std::int64_t first_window(const Box& box) const;
  std::int64_t last_window(const Box& box) const;

  // Widens the margin to take in this box of a block. Returns whether that changed it.
  bool learn_margin(const Box& bounds, const Box& box);
  const Coords& margin() const { return margin_; }

  // The block's cells in `box`, with the margin on each side where they reach the block's edge. The
  // margin wraps along periodic axes, so this gives several boxes.
  std::vector<Box> with_margin(const Box& bounds, const Box& box) const;
  // The block's cells with all of their margin, as far as that lies within the variable.
  Box widened(const Box& bounds) const;
  Box within_variable(const Box& box) const { return box.intersect(variable_); }
  std::int64_t cells_read(const Box& bounds, const Box& chunk) const;

  // `turn` counts the chunks, so that the machines which share them take turns at reading them.
  // It is empty for chunks that are not worth sharing.
  ChunkPlan plan(const Box& chunk, std::optional<std::uint64_t> turn, std::uint16_t self,
                 const MachineOf& machine_of) const;

 private:
  struct PlacedBlock {
    BlockId id;
    Box bounds;
  };

  std::vector<PlacedBlock> blocks_meeting(const Box& box) const;
  std::vector<Box> wrapped(const Box& box) const;
  Box grown(Box box) const;

  Box variable_;
  Box covered_;  // by both the variable and the grid
  Decomposition decomposition_;
  Coords margin_;
};

}  // namespace bw::io
