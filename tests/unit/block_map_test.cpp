#include "io/cache/block_map.hpp"

#include <gmock/gmock.h>

#include <map>
#include <random>

namespace bw::io {
namespace {

TEST(BlockMap, FitsTheGridAndStaggeredVariables) {
  const Decomposition grid({.cells = {2, 30, 40}});
  EXPECT_TRUE(BlockMap::fits({2, 30, 40}, grid));
  EXPECT_TRUE(BlockMap::fits({2, 29, 41}, grid));
  EXPECT_FALSE(BlockMap::fits({1, 30, 40}, grid));
  EXPECT_FALSE(BlockMap::fits({30, 40}, grid));
}

TEST(BlockMap, AHaloAcrossShortWindowsDoesNotWidenTheMargin) {
  const Decomposition grid({.cells = {9, 4}, .blocks = {9, 2}, .windows = {{0, 1}}});
  BlockMap map({9, 4}, grid);
  map.learn_margin({{0, 0}, {1, 2}}, {{0, 0}, {2, 2}});
  for (std::int64_t window = 1; window < 8; ++window) {
    const Box bounds = grid.in_window(window).bounds(BlockId(0));
    const Box with_halo = map.widened(bounds);
    EXPECT_EQ(map.bounds_meeting(BlockId(0), with_halo), bounds);
    EXPECT_FALSE(map.learn_margin(*map.bounds_meeting(BlockId(0), with_halo), with_halo));
  }
}

// If these differ, a chunk is dropped too soon, or never.
TEST(BlockMap, WhatBlocksReleaseInBatchesAddsUpToTheDemand) {
  std::mt19937 random(3);
  const auto draw = [&](std::int64_t low, std::int64_t high) -> std::int64_t {
    return low + random() % (high - low + 1);
  };
  for (int trial = 0; trial < 300; ++trial) {
    const Coords cells{draw(4, 9), draw(6, 20), draw(6, 20)};
    const Decomposition grid({.cells = cells,
                              .blocks = {draw(1, 4), draw(1, 4), draw(1, 4)},
                              .periodic = {false, draw(0, 1) == 1, draw(0, 1) == 1}});
    const Coords shape{cells[0], cells[1] + draw(-1, 1), cells[2] + draw(-1, 1)};
    BlockMap map(shape, grid);
    map.learn_margin({{0, 0, 0}, {1, 1, 1}}, {{0, 0, 0}, {draw(1, 2), draw(1, 3), draw(1, 3)}});
    Box chunk{shape, shape};
    for (int axis = 0; axis < 3; ++axis) {
      chunk.lower[axis] = draw(0, shape[axis] - 1);
      chunk.upper[axis] = draw(chunk.lower[axis] + 1, shape[axis]);
    }
    const auto machine_of = [](BlockId id) { return static_cast<std::uint16_t>(id.value % 3); };

    std::map<std::uint16_t, std::int64_t> released;
    for (BlockId id; id.value < grid.block_count(); ++id.value) {
      const Box bounds = grid.bounds(id);
      for (Box batch = bounds; batch.lower[0] < bounds.upper[0]; ++batch.lower[0]) {
        batch.upper[0] = batch.lower[0] + 1;
        for (const Box& part : map.with_margin(bounds, batch)) {
          released[machine_of(id)] += part.intersect(chunk).cells();
        }
      }
    }
    for (std::uint16_t machine = 0; machine < 3; ++machine) {
      ASSERT_EQ(map.plan(chunk, {}, machine, machine_of).cells_here, released[machine]) << trial;
    }
  }
}

TEST(BlockMap, MachinesThatShareChunksTakeTurnsAndAgree) {
  const Decomposition grid({.cells = {12, 80, 80}, .blocks = {1, 8, 8}});
  const BlockMap map({12, 80, 80}, grid);
  // Machine 4 has only one block.
  const auto machine_of = [](BlockId id) -> std::uint16_t {
    return id.value == 63 ? 4 : id.value / 16;
  };
  std::map<std::uint16_t, int> chunks_read;
  for (std::int64_t t = 0; t < 12; ++t) {
    const Box slice{{t, 0, 0}, {t + 1, 80, 80}};
    const ChunkPlan plan = map.plan(slice, t, 0, machine_of);
    EXPECT_EQ(plan.reader, map.plan(slice, t, 4, machine_of).reader);
    EXPECT_EQ(plan.cells_at_reader, 80 * 80);
    EXPECT_EQ(plan.cells_here, 20 * 80);
    ++chunks_read[*plan.reader];
  }
  using testing::Pair;
  EXPECT_THAT(chunks_read, testing::ElementsAre(Pair(0, 3), Pair(1, 3), Pair(2, 3), Pair(3, 3)));
}

TEST(BlockMap, AMachineWithOnlyAMarginInAChunkIsNotItsReader) {
  const Decomposition grid({.cells = {40}, .blocks = {2}});
  BlockMap map({40}, grid);
  EXPECT_TRUE(map.learn_margin(grid.bounds(BlockId(1)), {{18}, {40}}));
  const auto machine_of = [](BlockId id) { return static_cast<std::uint16_t>(id.value); };
  for (std::uint64_t turn = 0; turn < 2; ++turn) {
    const ChunkPlan plan = map.plan({{0}, {20}}, turn, 1, machine_of);
    EXPECT_EQ(plan.reader, 0);
    EXPECT_EQ(plan.cells_here, 2);
  }
}

}  // namespace
}  // namespace bw::io
