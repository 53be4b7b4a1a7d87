#include <gtest/gtest.h>

#include <blockwork/job.hpp>
#include <random>

#include "layout/schedule.hpp"
#include "protocol/plan_checks.hpp"
#include "random_grids.hpp"

namespace bw {
namespace {

using namespace test;

Grid with_random_windows(Grid grid, std::mt19937& random) {
  const int axis = static_cast<int>(random() % grid.cells.size());
  grid.periodic[axis] = false;
  grid.windows = {.axis = axis, .blocks = static_cast<std::int64_t>(1 + random() % 4)};
  if (random() % 2 == 0) grid.windows->max_block_cells = 1 + random() % 3;
  return grid;
}

TEST(Windows, EveryCellIsInOneBlockOfOneWindowWithinADeclaredBlock) {
  std::mt19937 random(5);
  for (int trial = 0; trial < 300; ++trial) {
    const Decomposition declared(random_grid(random));
    const Decomposition first(with_random_windows(declared.grid(), random));
    const Windows& windows = *first.grid().windows;
    std::int64_t cells = 0;
    for (std::int64_t index = 0; index < first.window_count(); ++index) {
      const Decomposition window = first.in_window(index);
      const std::int64_t before = cells;
      for (const BlockId block : blocks_of(window)) {
        const Box bounds = window.bounds(block);
        ASSERT_TRUE(bounds.cells() > 0 || index == first.window_count() - 1);
        ASSERT_LE(bounds.shape()[windows.axis], windows.max_block_cells.value_or(INT64_MAX));
        for (const Coords& cell : cells_of(bounds)) {
          ASSERT_EQ(first.owner(cell), block);
          ASSERT_EQ(first.window_of(cell), index);
          ASSERT_EQ(declared.owner(cell), declared.owner(bounds.lower));
          ++cells;
        }
      }
      ASSERT_GT(cells, before);
      ASSERT_EQ(window.window_bounds().cells(), cells - before);
    }
    ASSERT_EQ(cells, declared.grid().cells.product());
    EXPECT_THROW(first.in_window(first.window_count()), std::out_of_range);
  }
}

TEST(Windows, LongBlocksAreDividedAtMultiplesSoThatChunksStayWhole) {
  const Decomposition first(
      {.cells = 23, .boundaries = {{3, 6}}, .windows = {{.blocks = 1, .max_block_cells = 8}}});
  std::vector<std::int64_t> ends;
  for (std::int64_t window = 0; window < first.window_count(); ++window) {
    ends.push_back(first.in_window(window).bounds(BlockId(0)).upper[0]);
  }
  EXPECT_EQ(ends, (std::vector<std::int64_t>{3, 6, 8, 16, 23}));
}

struct Tile {
  Array<float> heat;
};

Job<Tile> job_with_windows(std::int64_t ghost_along_time = 0) {
  Job<Tile> job(RunOptions(), {.cells = {12, 8},
                               .blocks = {6, 2},
                               .ghost = {ghost_along_time, 1},
                               .windows = {{.axis = 0, .blocks = 2}}});
  job.load([](const Block&) { return Tile(); });
  return job;
}

TEST(Windows, PlansThatWouldMissCellsAreRefused) {
  auto job_without_loop = job_with_windows();
  EXPECT_THROW(check_plan(detail::plan_of(job_without_loop), {}), BadInput);
  EXPECT_THROW(job_with_windows(1).swap_ghosts(&Tile::heat), BadInput);
  EXPECT_THROW(Decomposition({.cells = 8, .periodic = {true}, .windows = Windows()}), BadInput);
  EXPECT_THROW(Decomposition({.cells = 8, .windows = {{.axis = 1}}}), BadInput);
  Job<Tile> job = job_with_windows();
  EXPECT_THROW(job.each_window([&] { job.each_window([] {}); }), BadInput);
}

TEST(Windows, AScheduleIsForTheWholeGridOrForOneWindow) {
  Job<Tile> job = job_with_windows();
  job.each_window([] {});
  EXPECT_NO_THROW(check_plan(detail::plan_of(job), {.schedule = {3, 2, 2}}));
  EXPECT_NO_THROW(check_plan(detail::plan_of(job), {.schedule = {2, 2}}));
  EXPECT_THROW(check_plan(detail::plan_of(job), {.schedule = {2, 3}}), BadInput);
  EXPECT_EQ(fit_schedule({3, 2, 2}, 4), (Schedule{3, 2}));
  EXPECT_EQ(fit_schedule({16, 16}, 32), (Schedule{16, 2}));
  EXPECT_EQ(fit_schedule({2, 2, 1}, 4), (Schedule{2, 2, 1}));
}

}  // namespace
}  // namespace bw
