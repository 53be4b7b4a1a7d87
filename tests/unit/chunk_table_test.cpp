#include "io/cache/chunk_table.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <memory>
#include <random>
#include <vector>

namespace bw::io {
namespace {

using State = ChunkTable::State;
using Priority = ChunkTable::Priority;

constexpr std::size_t unit = 4096;

struct Memory {
  explicit Memory(std::size_t size) : bytes(new std::byte[size]), all(bytes.get(), size) {}
  std::unique_ptr<std::byte[]> bytes;
  Buffer all;
};

TEST(BufferArena, BuffersNeverOverlapAndGapsJoinUpAgain) {
  const Memory index(1 << 20);
  const Memory memory(1 << 20);
  NodePool pool(index.all);
  BufferArena arena(memory.all, pool);
  std::mt19937 random(1);
  std::vector<std::pair<Buffer, std::byte>> held;
  const auto free_one = [&] {
    std::swap(held[random() % held.size()], held.back());
    const auto [buffer, mark] = held.back();
    ASSERT_EQ(std::ranges::count(buffer, mark), std::ssize(buffer));
    arena.free(buffer);
    held.pop_back();
  };
  for (int step = 0; step < 5000; ++step) {
    if (step % 100 == 0) arena.trim();
    const std::size_t bytes = 1 + random() % 40'000;
    Buffer buffer = arena.reuse(bytes);
    if (buffer.empty()) buffer = arena.grow(bytes);
    if (!buffer.empty())
      std::ranges::fill(buffer, held.emplace_back(buffer, std::byte(step | 1)).second);
    if (buffer.empty() || random() % 3 == 0) free_one();
  }
  while (!held.empty()) free_one();
  EXPECT_EQ(arena.allocated_bytes(), 0U);
  EXPECT_EQ(arena.grow(memory.all.size()).size(), memory.all.size());
}

class ChunkTableTest : public testing::Test {
 protected:
  // Returns whether there was room.
  bool load(std::int64_t chunk, Priority priority = Priority::at_any_cost,
            std::int64_t last_window = 0) {
    ChunkTable::Entry& loaded = entry(chunk);
    table.want(loaded, {last_window});
    table.set_state(loaded, State::decoding);
    loaded.cells = table.allocate(unit, priority);
    table.set_state(loaded, loaded.cells.empty() ? State::absent : State::ready);
    return has(chunk);
  }
  bool add_to_backlog(std::int64_t chunk, Lifetime lifetime = {}) {
    table.want(entry(chunk), lifetime);
    const Priority priority = lifetime.is_distant ? Priority::distant : Priority::ahead;
    if (!table.make_room_in_backlog(unit, priority)) return false;
    table.set_state(entry(chunk), State::queued);
    table.set_state(entry(chunk), State::reading);
    table.count_in_backlog(entry(chunk), unit);
    entry(chunk).stored = table.allocate(unit, Priority::ahead);
    table.set_state(entry(chunk), State::stored);
    return true;
  }
  ChunkTable::Entry& entry(std::int64_t chunk) { return *table.find_or_add({7, chunk}); }
  bool has(std::int64_t chunk) { return entry(chunk).state() == State::ready; }

  Memory index{ChunkTable::index_bytes};
  Memory buffers{8 * unit};
  ChunkTable table{index.all, buffers.all, /*disk_bytes=*/3 * SpilledChunks::room_for(unit)};
};

TEST_F(ChunkTableTest, AMisuseEndsTheProcessBeforeCellsCanBeMixedUp) {
  ASSERT_TRUE(load(0));
  EXPECT_DEATH(table.set_state(entry(0), State::reading), "may_follow");
  EXPECT_DEATH(table.unpin(entry(0)), "pins_ > 0");
  table.pin(entry(0));
  EXPECT_DEATH(table.set_state(entry(0), State::absent), "pins_ == 0");
  table.set_state(entry(1), State::decoding);
  EXPECT_DEATH(table.set_state(entry(1), State::ready), "holds_the_right_buffers");
}

TEST_F(ChunkTableTest, AFinishedChunkGivesWayBeforeANewPageIsTouched) {
  for (int chunk = 0; chunk < 100; ++chunk) {
    ASSERT_TRUE(load(chunk));
    table.release(entry(chunk), 10, {10, false});
  }
  EXPECT_EQ(table.arena().extent(), unit);
}

TEST_F(ChunkTableTest, AChunkStaysUntilItsDemandIsMet) {
  table.release(entry(0), 3, {10, false});  // a neighbor's margin, before the chunk is loaded
  load(0);
  table.release(entry(0), 6, {10, false});
  load(1);
  EXPECT_TRUE(has(0));
  table.release(entry(0), 1, {10, false});
  load(2);
  EXPECT_FALSE(has(0));
}

TEST_F(ChunkTableTest, AWrongGuessAtTheDemandIsMadeOnlyOnce) {
  for (int pass = 0; pass < 2; ++pass) {
    load(0);
    table.release(entry(0), 10, {10, true});
    load(1 + pass);
    EXPECT_EQ(has(0), pass == 1);
  }
}

TEST_F(ChunkTableTest, AtTheBudgetTheLeastRecentlyUsedGoesUnlessItIsPinned) {
  for (int chunk = 0; chunk < 8; ++chunk) load(chunk);
  table.pin(entry(0));
  table.want(entry(1), {0});
  EXPECT_TRUE(load(8));
  EXPECT_TRUE(has(0) && has(1) && !has(2));
  for (const int chunk : {1, 3, 4, 5, 6, 7, 8}) table.pin(entry(chunk));
  EXPECT_FALSE(load(9));
}

TEST_F(ChunkTableTest, ReadingAheadLeavesAnEighthAndEvictsNothingThatIsWanted) {
  for (int chunk = 0; chunk < 10; ++chunk) EXPECT_EQ(load(chunk, Priority::ahead), chunk < 7);
  for (int chunk = 0; chunk < 7; ++chunk) EXPECT_TRUE(has(chunk));
}

TEST_F(ChunkTableTest, ChunksOfWindowsLongPastNeedNoRelease) {
  for (int window = 0; window < 50; ++window) {
    table.reach_window(/*worker=*/1, window);
    load(window, Priority::now, window);
    if (window > 0) {
      EXPECT_TRUE(has(window - 1));
    }
  }
  EXPECT_EQ(table.arena().extent(), 2 * unit);
}

TEST_F(ChunkTableTest, ButTheyWaitForTheSlowestWorkerOfTheEpoch) {
  table.reach_window(/*worker=*/1, 0);
  load(0);
  table.reach_window(2, 5);
  load(5, Priority::now, 5);
  EXPECT_TRUE(has(0));
  table.on_epoch(1);
  table.reach_window(2, 6);
  table.trim();
  EXPECT_TRUE(!has(0) && has(5));
}

TEST_F(ChunkTableTest, AReplayIsReadAheadThoughItMeetsNoDemand) {
  for (int chunk = 0; chunk < 30; ++chunk) table.release(entry(chunk), 10, {10, false});
  table.on_epoch(1);
  for (int chunk = 0; chunk < 30; ++chunk) {
    ASSERT_TRUE(load(chunk, Priority::ahead));
    table.release(entry(chunk), 3, {10, false});
  }
  EXPECT_TRUE(has(28) && has(29));
}

TEST_F(ChunkTableTest, TheBacklogLeavesRoomForRunningBlocksAndForDecoding) {
  for (int chunk = 0; chunk < 4; ++chunk)
    EXPECT_EQ(add_to_backlog(chunk, {.is_distant = true}), chunk < 3);
  EXPECT_TRUE(add_to_backlog(4));
  EXPECT_FALSE(add_to_backlog(5));
  for (int chunk = 10; chunk < 14; ++chunk) {
    EXPECT_EQ(table.may_decode_ahead(entry(4), unit), chunk < 13);
    EXPECT_TRUE(load(chunk, Priority::now));
  }
}

TEST_F(ChunkTableTest, ADistantChunkIsNotDecodedUntilARunningBlockWantsIt) {
  ASSERT_TRUE(add_to_backlog(0, {.is_distant = true}));
  EXPECT_TRUE(table.stored().empty());
  table.want(entry(0), {});
  table.want(entry(0), {.is_distant = true});
  EXPECT_EQ(table.stored().size(), 1U);
  table.set_state(entry(0), State::decoding);
  EXPECT_TRUE(table.stored().empty());
  table.set_state(entry(0), State::stored);
  EXPECT_EQ(table.stored().size(), 1U);
}

TEST_F(ChunkTableTest, ChunksOfWindowsThatWentElsewhereLeaveTheBacklog) {
  for (int chunk = 0; chunk < 3; ++chunk)
    ASSERT_TRUE(add_to_backlog(chunk, {.last_window = 1, .is_distant = true}));
  table.slide_to(/*worker=*/1, 5);
  for (int chunk = 3; chunk < 7; ++chunk)
    EXPECT_EQ(add_to_backlog(chunk, {.last_window = 6, .is_distant = true}), chunk < 6);
}

TEST_F(ChunkTableTest, AHintAfterTheLastReadIsTooLateUntilARecovery) {
  ASSERT_TRUE(load(0));
  EXPECT_FALSE(table.comes_too_late(entry(0), {.is_distant = true}));
  table.release(entry(0), 10, {10, false});
  EXPECT_TRUE(table.comes_too_late(entry(0), {.is_distant = true}));
  EXPECT_FALSE(table.comes_too_late(entry(0), {}));
  table.on_epoch(1);
  EXPECT_FALSE(table.comes_too_late(entry(0), {.is_distant = true}));
}

TEST_F(ChunkTableTest, TheIndexIsBounded) {
  load(-1);
  for (std::size_t chunk = 0; chunk < 2 * ChunkTable::max_entries; ++chunk) entry(chunk);
  EXPECT_TRUE(has(-1));
  EXPECT_EQ(table.find({7, 0}), nullptr);
  for (std::size_t chunk = 0; chunk < ChunkTable::max_entries; ++chunk) table.pin(entry(chunk));
  EXPECT_EQ(table.find_or_add({8, 0}), nullptr);
}

}  // namespace
}  // namespace bw::io
