// BlockTable and BlockScheduler.

#include "worker_rig.hpp"

namespace bw {
namespace {

class Scheduling : public WorkerRig {
 protected:
  std::vector<int> run_order() {
    std::vector<int> ids;
    while (const LocalBlock* next = scheduler.next())
      ids.push_back(static_cast<int>(next->id.value));
    return ids;
  }
};

TEST_F(Scheduling, TheSlowestRoundMovesOnlyWhenTheLastBlockLeavesIt) {
  load_all();
  for (const int id : {0, 1, 2}) advance_to(id, 3 + id);
  EXPECT_EQ(blocks.slowest(), Round(1));
  advance_to(3, 9);
  EXPECT_EQ(blocks.slowest(), Round(3));
}

TEST_F(Scheduling, UrgentBlocksGoFirstAndThoseThatWaitForATurnGoLast) {
  load_all();
  EXPECT_FALSE(scheduler.take_turn(block(0), 0));
  scheduler.wake(block(2));
  scheduler.wake(block(1));
  scheduler.wake(block(1));
  scheduler.wake_urgently(block(3));
  EXPECT_EQ(run_order(), (std::vector{3, 1, 2, 0}));
}

TEST_F(Scheduling, BlocksThatAreLinedUpRunOnceAndInThatOrder) {
  const Job<int> many(RunOptions{}, Grid{.blocks = 200});
  blocks.on_epoch({{{{BlockId(0), BlockId(200)}, env.self, Epoch(2)}}}, env.self, Epoch(1),
                  Round(1), LocalBlock::Phase::ready);
  scheduler.on_epoch(many.decomposition());
  for (int id = 0; id < 200; ++id) {
    const bool is_short = id < 100 || id >= 150;
    scheduler.on_turn(is_short ? Duration() : Timeouts::uncached_turn);
    scheduler.wake(block(id));
    ASSERT_FALSE(scheduler.idle());
    ASSERT_EQ(scheduler.next(), &block(id));
    ASSERT_EQ(scheduler.lined_up().empty(), id == 199 || (id >= 102 && id < 150));
    int expected = id;
    for (const LocalBlock* coming : scheduler.lined_up()) ASSERT_EQ(coming, &block(++expected));
  }
  EXPECT_TRUE(scheduler.idle());
}

TEST_F(Scheduling, TurnsGoByPositionAndLastUntilTheNextBlockIsChosen) {
  load_all();
  scheduler.take_turn(block(0), 7);
  scheduler.take_turn(block(1), 5);
  EXPECT_EQ(scheduler.next(), &block(1));
  EXPECT_TRUE(scheduler.take_turn(block(1), 5));
  EXPECT_EQ(scheduler.next(), &block(0));
  EXPECT_FALSE(scheduler.take_turn(block(1), 5));
}

TEST_F(Scheduling, ABlockMayRunAheadUnlessBlocksAreKeptInStep) {
  load_all();
  advance_to(0, 5);
  for (const int id : {0, 1}) scheduler.wake(block(id));
  EXPECT_EQ(run_order(), (std::vector{0, 1}));
  scheduler.set_band(1);
  for (const int id : {0, 1}) scheduler.wake(block(id));
  EXPECT_EQ(run_order(), (std::vector{1, 0}));
}

TEST_F(Scheduling, TheBlocksOfAGridWithWindowsAreAlwaysInStep) {
  load_all();
  advance_to(0, 5);
  Grid grid = env.plan.decomposition.grid();
  grid.windows = Windows{.blocks = grid.blocks[0]};
  scheduler.on_epoch(Decomposition(grid));
  EXPECT_EQ(run_order(), (std::vector{1, 2, 3, 0}));
}

TEST_F(Scheduling, AParkedBlockIsWokenOnce) {
  load_all();
  scheduler.park(block(2));
  scheduler.park(block(2));
  EXPECT_TRUE(scheduler.idle());
  scheduler.wake_parked();
  EXPECT_EQ(run_order(), std::vector{2});
  scheduler.wake_parked();
  EXPECT_TRUE(scheduler.idle());
}

TEST_F(Scheduling, RestoredBlocksStartOverAndGoBeforeThoseThatWereKept) {
  load_all();
  advance_to(1, 6);
  set_view(Epoch(2), MachineId(0));
  blocks.on_epoch(env.view->placement, env.self, Epoch(1), Round(1), LocalBlock::Phase::unloaded);
  scheduler.on_epoch(env.plan.decomposition);
  EXPECT_EQ(block(1).round, Round(6));
  EXPECT_EQ(blocks.unloaded_count(), 4U);
  EXPECT_EQ(run_order(), (std::vector{4, 5, 6, 7, 0, 1, 2, 3}));
}

}  // namespace
}  // namespace bw
