#include "layout/cost_model.hpp"

#include <gtest/gtest.h>

#include <bit>

namespace bw {
namespace {

constexpr NetworkSpeed far{10e-3, 50e-6, 1e9, 1e9};
constexpr NetworkSpeed narrow{1e-3, 50e-6, 12e6, 12e6};

Placement placed(std::uint32_t blocks, int machines, std::uint16_t workers = 1) {
  std::vector<Capacity> all;
  for (int machine = 0; machine < machines; ++machine) all.push_back({MachineId(machine), workers});
  return place(blocks, {}, all, Epoch(1));
}

MergeChoice choice(const MergeFacts& facts, const NetworkSpeed& network, const Placement& placement,
                   const MergeHints& hints = {}) {
  return CostModel(facts, network, placement, {}).choose(hints);
}

TEST(CostModel, PadsToTheNextPowerOfTwo) {
  for (const std::uint32_t blocks : {1, 2, 3, 7, 64, 100, 4093, 65'536}) {
    for (const int machines : {1, 3, 128}) {
      for (const MergeFacts& facts :
           {MergeFacts{.sample = {0}}, MergeFacts{.sample = {1000, 2}},
            MergeFacts{MergeKind::array, {4 << 20}}, MergeFacts{MergeKind::scan, {8}}}) {
        std::uint32_t product = 1;
        for (const auto size : choice(facts, narrow, placed(blocks, machines, 4)).schedule) {
          EXPECT_GT(size, 1U);
          product *= size;
        }
        EXPECT_EQ(product, std::bit_ceil(blocks));
      }
    }
  }
}

TEST(CostModel, FollowsTheNetwork) {
  const MergeFacts facts{.sample = {256 << 10}};
  const MergeChoice when_far = choice(facts, far, placed(32, 32));
  const MergeChoice when_narrow = choice(facts, narrow, placed(32, 32));
  EXPECT_EQ(when_far.schedule, Schedule{32});
  EXPECT_EQ(when_narrow.schedule, Schedule(5, 2));
  EXPECT_GE(when_far.fan_out, 31U);
  EXPECT_LE(when_narrow.fan_out, 4U);
}

// All of it reaches the root anyway, so more levels only add to the time.
TEST(CostModel, GivesAGrowingValueFewerLevels) {
  EXPECT_LE(choice({.sample = {64 << 10, 2}}, narrow, placed(32, 32)).schedule.size(), 2U);
  EXPECT_GT(choice({.sample = {64 << 10, 1}}, narrow, placed(32, 32)).schedule.size(), 2U);
}

// Each level writes the list anew, and holding its pieces costs no more than holding it.
TEST(CostModel, GathersALongListFromManyMachinesInOneLevel) {
  const MergeFacts facts{.sample = {2000, 2}, .hands_back = false};
  const Schedule best = choice(facts, {1e-3, 50e-6, 70e6, 70e6}, placed(65'536, 256, 16)).schedule;
  EXPECT_LE(best.size(), 3U);
  EXPECT_GE(best.back(), 64U);
}

TEST(CostModel, NeverHasHundredsOfWorkersDialOne) {
  const MergeFacts facts{.sample = {8}, .hands_back = false};
  const Schedule best = choice(facts, {50e-3, 1e-6, 70e6, 70e6}, placed(4096, 256, 16)).schedule;
  EXPECT_EQ(best, (Schedule{16, 16, 16}));
}

// Every worker's message costs the leader its time, even if several come from one machine.
TEST(CostModel, FoldsInsideEachMachineBeforeItUsesTheNetwork) {
  EXPECT_EQ(choice({.sample = {64}}, {40e-6, 14e-6}, placed(64, 4, 4)).schedule,
            (Schedule{4, 4, 4}));
}

TEST(CostModel, SwapsOnlySmallValuesThatEveryBlockNeedsAgainAndAgain) {
  const auto swap_levels = [](const MergeFacts& facts) {
    return choice(facts, far, placed(64, 8, 4), {.pure = true}).swap_levels;
  };
  EXPECT_EQ(swap_levels({.sample = {64}, .repeats = true}), 1U);
  EXPECT_EQ(choice({.sample = {64}, .repeats = true}, far, placed(64, 8, 4)).swap_levels, 0U);
  EXPECT_EQ(
      choice({.sample = {64}, .repeats = true}, far, placed(64, 1, 16), {.pure = true}).swap_levels,
      0U);
  EXPECT_EQ(swap_levels({.sample = {64}, .repeats = false}), 0U);
  EXPECT_EQ(swap_levels({.sample = {64}, .hands_back = false, .repeats = true}), 0U);
  EXPECT_EQ(swap_levels({.sample = {64 << 10}, .repeats = true}), 0U);
  EXPECT_EQ(swap_levels({.kind = MergeKind::scan, .sample = {64}, .repeats = true}), 0U);
}

TEST(CostModel, ThrottlesOnlySplitMergesOnANearAndNarrowWire) {
  const auto throttled = [](const NetworkSpeed& network, Split split) {
    return choice({MergeKind::array, {4 << 20}}, network, placed(32, 32), {.split = split})
        .throttled;
  };
  EXPECT_TRUE(throttled(narrow, Split::always));
  EXPECT_FALSE(throttled(narrow, Split::never));
  EXPECT_FALSE(throttled({20e-3, 50e-6, 12e6, 12e6}, Split::always));
  EXPECT_FALSE(throttled(NetworkSpeed(), Split::always));
}

TEST(CostModel, JudgesLocalityInTheMergeOrder) {
  std::vector<BlockId> order;
  for (int rank = 0; rank < 1024; ++rank) order.emplace_back(rank % 16 * 64 + rank / 16);
  const MergeFacts facts{.sample = {4096}, .hands_back = false};
  const Placement placement = placed(1024, 16);
  const auto seconds = [&](std::span<const BlockId> blocks) {
    return CostModel(facts, narrow, placement, blocks).price({64, 16}, 0).predicted_seconds;
  };
  EXPECT_GT(seconds(order), 10 * seconds({}));
}

TEST(CostModel, SplitsLargeArraysOnceTheyLeaveTheirWorkers) {
  const MergeChoice large = choice({MergeKind::array, {4 << 20}}, narrow, placed(512, 32));
  std::uint32_t whole = 1;
  for (std::size_t level = 0; level + large.split_levels < large.schedule.size(); ++level) {
    whole *= large.schedule[level];
  }
  EXPECT_EQ(whole, 16U);
  EXPECT_EQ(choice({MergeKind::array, {4096}}, narrow, placed(512, 32)).split_levels, 0U);
  EXPECT_EQ(choice({MergeKind::plain, {4 << 20}}, narrow, placed(512, 32)).split_levels, 0U);
}

// The speeds are as 32 separate machines measured them, and the choices what was fastest there.
TEST(CostModel, SplitsAsSeparateMachinesWant) {
  const auto chosen = [](std::uint64_t bytes, const NetworkSpeed& network) {
    const MergeChoice best = choice({MergeKind::array, {bytes}, 8}, network, placed(32, 32));
    return describe(best.schedule, best.split_levels);
  };
  EXPECT_EQ(chosen(64 << 10, {0.42e-3, 22e-6, 69e6, 257e6}), "4,8");
  EXPECT_EQ(chosen(64 << 10, {0.49e-3, 39e-6, 44e6, 173e6}), "4,8");
  EXPECT_EQ(chosen(2 << 20, {20.9e-3, 72e-6, 2e6, 6e6}), "32 split");
  EXPECT_EQ(chosen(64 << 10, {20.9e-3, 66e-6, 61e6, 78e6}), "32");
  EXPECT_EQ(chosen(64 << 10, {0.7e-3, 80e-6, 12.5e6, 12.5e6}), "8,4 split");
  EXPECT_EQ(chosen(2 << 20, {0.7e-3, 80e-6, 12.5e6, 12.5e6}), "4,8 split");
  EXPECT_EQ(chosen(4 << 20, {0.7e-3, 80e-6, 12.5e6, 12.5e6}), "8,4 split");
}

TEST(CostModel, KeepsToTheHints) {
  const MergeFacts facts{MergeKind::array, {4 << 20}};
  const MergeChoice fixed = choice(facts, narrow, placed(30, 30), {{5, 6}, Split::never});
  EXPECT_EQ(fixed.schedule, (Schedule{5, 6}));
  EXPECT_EQ(fixed.split_levels, 0U);
  EXPECT_FALSE(fixed.automatic);
  const MergeHints always{.split = Split::always};
  EXPECT_GT(choice({MergeKind::array, {8}}, far, placed(30, 30), always).split_levels, 0U);
}

}  // namespace
}  // namespace bw
