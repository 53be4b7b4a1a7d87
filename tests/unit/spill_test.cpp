#include <gtest/gtest.h>

#include <blockwork/job.hpp>
#include <random>

#include "protocol/worker/spiller.hpp"
#include "storage/spill_file.hpp"

namespace bw {
namespace {

using Phase = LocalBlock::Phase;

TEST(SpillFile, KeepsEveryExtentApartAndUsesItsSpaceAgain) {
  storage::SpillFile file(testing::TempDir());
  std::vector<std::pair<SpillExtent, std::string>> model;
  std::mt19937 random(1);
  constexpr std::size_t max_bytes = 40'000;
  constexpr std::size_t max_extents = 20;
  for (int step = 0; step < 2000; ++step) {
    if (model.size() <= random() % max_extents) {
      const std::string text(random() % max_bytes, static_cast<char>(step));
      model.emplace_back(file.write(Bytes::copy_of(text)), text);
    } else {
      std::swap(model[random() % model.size()], model.back());
      ASSERT_EQ(file.read(model.back().first).text(), model.back().second);
      file.release(model.back().first);
      model.pop_back();
    }
    ASSERT_LE(file.size(), 2 * max_extents * max_bytes);
  }
  for (const auto& [extent, text] : model) file.release(extent);
  EXPECT_EQ(file.size(), 0);
}

TEST(SpillFile, NamesTheDirectoryThatItCannotUse) {
  try {
    storage::SpillFile("/no/such/place").write(Bytes::copy_of("x"));
    FAIL();
  } catch (const SpillFailed& error) {
    EXPECT_STREQ(error.what(), "cannot spill to /no/such/place: No such file or directory");
  }
}

// Memory has room for so many of the four states.
struct Spilling : testing::Test, Host, SpillHost {
  Spilling() {
    job.load([](const Block& block) { return std::string(4096, 'a' + block.id().value); });
    const MergedValues none;
    for (std::uint32_t i = 0; i < blocks.size(); ++i) {
      blocks[i].phase = Phase::sent;
      blocks[i].rank = i;
      blocks[i].data.state.set(detail::plan_of(job).load(
          Block(job.decomposition(), BlockId(i), Round(), PlanContext(none, 0))));
    }
  }

  Time now() override { return time; }
  void note(Event /*event*/, const std::string& /*detail*/) override {}
  std::uint64_t bytes_to_free(std::uint64_t /*largest*/) override {
    return excess_elsewhere + (blocks.size() - disk.size() > room ? 1 : 0);
  }
  void return_free_memory() override { time += time_to_free; }
  SpillExtent write(const Bytes& bytes) override {
    if (is_full) throw SpillFailed("full");
    disk[++writes] = Bytes::copy_of(bytes.text());
    return {writes, bytes.size()};
  }
  Bytes read(SpillExtent extent) override { return disk.at(extent.offset); }
  void release(SpillExtent extent) override { disk.erase(extent.offset); }

  void make_room() {
    if (!spiller.is_short_of_memory()) return;
    spiller.make_room(blocks, [](const LocalBlock&, const auto& code) { return code(), true; });
  }
  bool is_spilled(int block) const { return blocks[block].data.state.if_spilled() != nullptr; }
  Bytes state_of(int block) {
    return encode_block(detail::plan_of(job), {}, blocks[block].data.state.get());
  }

  Job<std::string> job{RunOptions{}, Grid{.blocks = 4}};
  std::map<std::uint64_t, Bytes> disk;
  std::uint64_t writes = 0;
  std::size_t room = 4;
  std::uint64_t excess_elsewhere = 0;
  Duration time_to_free{};
  bool is_full = false;
  Time time{};
  Spiller spiller{detail::plan_of(job), Settings(), *this, this};
  std::vector<LocalBlock> blocks{4};
};

TEST_F(Spilling, FinishedBlocksGoFirstAndThenThoseThatWait) {
  blocks[0].phase = Phase::finished;
  blocks[2].queued = blocks[3].queued = true;
  room = 3;
  make_room();
  EXPECT_TRUE(is_spilled(0) && !is_spilled(1));
  room = 1;
  make_room();
  EXPECT_TRUE(is_spilled(1) && !is_spilled(2) && is_spilled(3));
}

TEST_F(Spilling, WhatIsSpilledIsTheCheckpointAndComesBackWhenItIsUsed) {
  const Bytes before = state_of(1);
  room = 0;
  make_room();
  EXPECT_EQ(blocks[1].data.state.if_spilled()->read(), before);
  EXPECT_EQ(state_of(1), before);
  EXPECT_EQ(disk.size(), 3);
}

TEST_F(Spilling, ADamagedStateIsNeverUsed) {
  room = 3;
  make_room();
  disk.begin()->second.data()[100] ^= std::byte{1};
  EXPECT_THROW(state_of(3), SpillFailed);
}

// Just after a rollback a worker has nothing to spill, and may then load all its blocks at once.
TEST_F(Spilling, AFutileSearchIsRepeatedEarlyOnlyIfMemoryKeepsGrowing) {
  excess_elsewhere = 1000;
  time_to_free = std::chrono::milliseconds(20);
  spiller.make_room({}, nullptr);
  EXPECT_FALSE(spiller.is_short_of_memory());
  excess_elsewhere += 2 << 20;
  EXPECT_TRUE(spiller.is_short_of_memory());
}

TEST_F(Spilling, AFullDiskBlocksAgainAfterMemoryHasSufficedForAMoment) {
  is_full = true;
  room = 3;
  make_room();
  room = 4;
  make_room();
  EXPECT_FALSE(spiller.blocked_until());
  room = 3;
  make_room();
  EXPECT_TRUE(spiller.blocked_until());
}

TEST_F(Spilling, AFullDiskLosesNothingAndIsReportedOnceItHasLasted) {
  room = 0;
  is_full = true;
  make_room();
  EXPECT_TRUE(spiller.blocked_until() && spiller.lasting_error().empty() && !is_spilled(3));
  time += Timeouts::spill_failure_lasts;
  make_room();
  EXPECT_EQ(spiller.lasting_error(), "full");
  is_full = false;
  time = spiller.blocked_until().value();
  make_room();
  // The worker gets one tick in which to report that, before its next callback.
  EXPECT_TRUE(spiller.lasting_error().empty() && is_spilled(3));
  EXPECT_EQ(spiller.blocked_until(), time + Timeouts::tick);
  time += Timeouts::tick;
  make_room();
  EXPECT_TRUE(!spiller.blocked_until() && spiller.lasting_error().empty() && is_spilled(3));
}

}  // namespace
}  // namespace bw
