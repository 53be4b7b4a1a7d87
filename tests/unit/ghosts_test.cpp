#include <gmock/gmock.h>

#include <blockwork/ghosts.hpp>

#include "random_grids.hpp"

namespace bw::test {
namespace {

constexpr std::int64_t untouched = -1;

// Two arrays whose cells differ in size.
struct Tile {
  Array<std::int64_t> wide;
  Array<std::int8_t> narrow;

  std::array<detail::Cells, 2> arrays() { return {wide.cells(), narrow.cells()}; }
};

// A cell's number in the whole grid.
std::int64_t number_of(const Grid& grid, const Coords& cell) {
  std::int64_t number = 0;
  for (int axis = 0; axis < cell.size(); ++axis) {
    const std::int64_t cells = grid.cells[axis];
    if (!grid.periodic[axis] && (cell[axis] < 0 || cell[axis] >= cells)) return untouched;
    number = number * cells + (cell[axis] + 100 * cells) % cells;
  }
  return number;
}

std::vector<Tile> load(const Decomposition& decomposition) {
  std::vector<Tile> tiles;
  for (const BlockId block : blocks_of(decomposition)) {
    const Box box = decomposition.ghost_bounds(block);
    Tile& tile = tiles.emplace_back(Tile{Array(box, untouched), Array<std::int8_t>(box, -1)});
    for (const Coords& cell : cells_of(decomposition.bounds(block))) {
      tile.wide[cell] = number_of(decomposition.grid(), cell);
      tile.narrow[cell] = static_cast<std::int8_t>(tile.wide[cell]);
    }
  }
  return tiles;
}

void swap_ghosts(const Decomposition& decomposition, Neighbors neighbors,
                 std::vector<Tile>& tiles) {
  const detail::GhostSwap swap(decomposition, neighbors);
  const MergedValues none;
  const auto as_block = [&](BlockId block) {
    return Block(decomposition, block, Round(1), {none, 0});
  };
  std::vector<std::vector<detail::Envelope>> envelopes(tiles.size());
  for (const BlockId block : blocks_of(decomposition)) {
    const std::span<const BlockId> targets = swap.links().targets(block);
    std::vector<Bytes> bodies(targets.size());
    detail::OutboxBuffers buffers(targets, bodies);
    swap.send(as_block(block), tiles[block.value].arrays(), buffers);
    for (std::size_t i = 0; i < targets.size(); ++i) {
      ASSERT_GT(bodies[i].size(), sizeof(std::uint64_t)) << "a link that carries no cell";
      envelopes[targets[i].value].push_back({Round(1), block, targets[i], bodies[i]});
    }
  }
  for (const BlockId block : blocks_of(decomposition)) {
    swap.receive(as_block(block), tiles[block.value].arrays(), envelopes[block.value]);
  }
}

TEST(GhostSwap, EveryGhostCellMirrorsItsOwner) {
  std::mt19937 random(5);
  for (int trial = 0; trial < 600; ++trial) {
    const Decomposition decomposition(random_grid(random));
    const Neighbors neighbors = trial % 2 == 0 ? Neighbors::faces : Neighbors::all;
    std::vector<Tile> tiles = load(decomposition);
    swap_ghosts(decomposition, neighbors, tiles);
    for (const BlockId block : blocks_of(decomposition)) {
      const Box bounds = decomposition.bounds(block);
      for (const Coords& cell : cells_of(decomposition.ghost_bounds(block))) {
        const bool filled = neighbors == Neighbors::all || axes_outside(bounds, cell) <= 1;
        const std::int64_t expected = filled ? number_of(decomposition.grid(), cell) : untouched;
        ASSERT_EQ(tiles[block.value].wide[cell], expected) << "trial " << trial;
        ASSERT_EQ(tiles[block.value].narrow[cell], static_cast<std::int8_t>(expected));
      }
    }
  }
}

TEST(GhostSwap, RefusesAnArrayWithoutItsGhostLayer) {
  const Decomposition decomposition({.cells = 8, .blocks = 2, .ghost = 1});
  std::vector<Tile> tiles = load(decomposition);
  tiles[0].narrow = Array<std::int8_t>(decomposition.bounds(BlockId(0)));
  EXPECT_THAT([&] { swap_ghosts(decomposition, Neighbors::all, tiles); },
              testing::ThrowsMessage<std::invalid_argument>(testing::HasSubstr("ghost_bounds")));
}

}  // namespace
}  // namespace bw::test
