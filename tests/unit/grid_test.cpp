#include <gmock/gmock.h>

#include <blockwork/errors.hpp>
#include <blockwork/grid.hpp>

#include "random_grids.hpp"

namespace bw::test {
namespace {

TEST(Decomposition, BlocksTileTheGrid) {
  std::mt19937 random(1);
  for (int trial = 0; trial < 500; ++trial) {
    const Decomposition decomposition(random_grid(random));
    std::int64_t covered = 0;
    for (const BlockId block : blocks_of(decomposition)) {
      ASSERT_EQ(decomposition.block_at(decomposition.position(block)), block);
      ASSERT_GT(decomposition.bounds(block).cells(), 0);
      for (Coords cell : cells_of(decomposition.bounds(block))) {
        ASSERT_EQ(decomposition.owner(cell), block);
        if (decomposition.grid().periodic[0])
          cell[0] += pick(random, -3, 3) * decomposition.grid().cells[0];
        ASSERT_EQ(decomposition.owner(cell), block);
        ++covered;
      }
    }
    ASSERT_EQ(covered, decomposition.grid().cells.product());
  }
}

TEST(Decomposition, FillsInDefaults) {
  EXPECT_EQ(Decomposition({.blocks = 5}).bounds(BlockId(3)), (Box{3, 4}));
  EXPECT_EQ(Decomposition({.cells = {4, 6}, .ghost = 2}).ghost_bounds(BlockId(0)),
            (Box{{-2, -2}, {6, 8}}));
  EXPECT_EQ(Decomposition({.cells = {4, 6}, .boundaries = {{}, {1, 5}}}).grid().blocks,
            (Coords{1, 3}));
  EXPECT_THAT(Decomposition({.cells = 10, .blocks = 4}).grid().boundaries[0],
              testing::ElementsAre(2, 5, 7));
  EXPECT_EQ(Decomposition({.blocks = {2, 3}}).position(BlockId(4)), (Coords{1, 1}));
}

TEST(Decomposition, SaysWhatIsWrongWithAGrid) {
  const std::vector<std::pair<Grid, const char*>> cases{
      {{}, "no axes"},
      {{.blocks = {2, 0}}, "2,0 blocks is empty"},
      {{.blocks = {1 << 16, 1 << 16}}, "too large"},
      {{.cells = {1LL << 40, 1LL << 40}}, "too large"},
      {{.cells = {4, 4}, .blocks = 2}, "`blocks` has 1"},
      {{.cells = {4, 4}, .blocks = {1, 5}}, "axis 1 has 4 cells"},
      {{.cells = 4, .ghost = -1}, "-1 cells wide"},
      {{.cells = 4, .periodic = {true, false}}, "`periodic` has 2"},
      {{.cells = 4, .blocks = 3, .boundaries = {{1}}}, "give 2 boundaries"},
      {{.cells = 4, .boundaries = {{2, 2}}}, "leave a block empty"},
      {{.cells = 4, .boundaries = {{4}}}, "leave a block empty"}};
  for (const auto& [grid, words] : cases) {
    EXPECT_THAT([&grid = grid] { Decomposition{grid}; },
                testing::ThrowsMessage<BadInput>(testing::HasSubstr(words)));
  }
  EXPECT_THROW((Coords{1, 2, 3, 4, 5}), BadInput);
}

TEST(Decomposition, NoBlockOwnsACellPastAClosedEdge) {
  const Decomposition decomposition({.cells = 8, .blocks = 2});
  EXPECT_THROW(decomposition.owner(8), std::out_of_range);
  EXPECT_THROW(decomposition.block_at(-1), std::out_of_range);
}

TEST(Decomposition, ABlockPastTheLastIsTheCallersMistake) {
  EXPECT_THROW(Decomposition({.blocks = 2}).bounds(BlockId(2)), std::out_of_range);
}

TEST(Box, AnIntersectionHoldsTheCellsThatAreInBoth) {
  const Box box{{0, 0}, {4, 4}};
  EXPECT_EQ(box.intersect({{2, -1}, {9, 1}}), (Box{{2, 0}, {4, 1}}));
  EXPECT_EQ(box.intersect({{5, 5}, {7, 7}}).cells(), 0);
  EXPECT_EQ((Box{{3, 3}, {1, 1}}).cells(), 0);
  EXPECT_TRUE(box.contains({0, 3}));
  EXPECT_FALSE(box.contains({0, 4}));
}

TEST(MortonOrder, SortsByInterleavedBits) {
  std::mt19937 random(2);
  for (int trial = 0; trial < 300; ++trial) {
    const Decomposition decomposition({.blocks = random_grid(random).cells});
    std::vector<BlockId> expected = blocks_of(decomposition);
    std::ranges::sort(expected, {}, [&](BlockId block) {
      std::int64_t key = 0;
      for (int bit = 7; bit >= 0; --bit) {
        for (const std::int64_t at : decomposition.position(block)) key = key * 2 + (at >> bit & 1);
      }
      return key;
    });
    ASSERT_EQ(morton_order(decomposition), expected);
  }
}

}  // namespace
}  // namespace bw::test
