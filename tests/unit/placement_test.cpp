#include "layout/placement.hpp"

#include <gmock/gmock.h>

#include <map>
#include <set>

#include "layout/interleave.hpp"
#include "random_grids.hpp"

namespace bw::test {
namespace {

std::vector<Capacity> cluster(int machines, int workers) {
  std::vector<Capacity> all;
  for (int machine = 0; machine < machines; ++machine) {
    all.push_back({MachineId(machine), static_cast<std::uint16_t>(workers)});
  }
  return all;
}

BlockRange range(int first, int end) { return {BlockId(first), BlockId(end)}; }

BlockRanges random_ranges(std::mt19937& random, int count) {
  std::vector<BlockRange> ranges(pick(random, 0, 5));
  for (BlockRange& each : ranges) each = range(pick(random, 0, count), pick(random, 0, count));
  return normalized(ranges);
}

std::set<BlockId> members(const std::vector<BlockRange>& ranges) {
  std::set<BlockId> blocks;
  for (const BlockRange& each : ranges) {
    for (BlockId block = each.first; block < each.end; ++block.value) blocks.insert(block);
  }
  return blocks;
}

// How many blocks each worker was given in `epoch`, or their weight, from least to most.
std::vector<double> loads(const Placement& placement, const std::vector<Capacity>& machines,
                          Epoch epoch, const PlacementHints& hints = {}) {
  std::map<WorkerId, double> by_worker;
  for (const auto [machine, workers, speed, workers_per_core] : machines) {
    for (std::uint16_t slot = 0; slot < workers; ++slot) by_worker[{machine, slot}] = 0;
  }
  for (BlockId block; block.value < placement.block_count(); ++block.value) {
    const Placement::Range& run = placement.find(block);
    if (run.since != epoch) continue;
    by_worker.at(run.worker) += hints.weights.empty() ? 1 : hints.weights[block.value];
  }
  std::vector<double> sorted;
  for (const auto& [worker, load] : by_worker) sorted.push_back(load);
  std::ranges::sort(sorted);
  return sorted;
}

TEST(BlockRanges, BehaveAsSets) {
  EXPECT_EQ(normalized({range(7, 9), range(0, 4), range(5, 5), range(1, 2), range(4, 5)}),
            (BlockRanges{range(0, 5), range(7, 9)}));
  std::mt19937 random(6);
  for (int trial = 0; trial < 1000; ++trial) {
    const BlockRanges a = random_ranges(random, 30);
    const BlockRanges b = random_ranges(random, 30);
    std::set<BlockId> both;
    std::ranges::set_intersection(members(a), members(b), std::inserter(both, both.end()));
    ASSERT_EQ(members(intersection(a, b)), both);
    ASSERT_EQ(intersection(a, b), normalized(intersection(a, b)));
    ASSERT_EQ(count_blocks(a), members(a).size());
  }
}

TEST(Place, GivesEachMachineOneStretchAndEachWorkerAnEvenShare) {
  std::mt19937 random(7);
  for (int trial = 0; trial < 1000; ++trial) {
    std::vector<Capacity> machines = cluster(pick(random, 1, 6), 1);
    for (Capacity& machine : machines) machine.workers = pick(random, 1, 9);
    const std::uint32_t count = pick(random, 1, trial % 2 == 0 ? 40 : 2000);
    const Placement placement = place(count, {}, machines, Epoch(1));
    ASSERT_EQ(placement.block_count(), count);
    ASSERT_TRUE(std::ranges::is_sorted(
        placement.ranges, {}, [](const Placement::Range& run) { return run.worker.machine; }));
    const std::vector<double> given = loads(placement, machines, Epoch(1));
    ASSERT_LE(given.back() - given.front(), 1) << "trial " << trial;
  }
}

TEST(Place, PutsAFewBlocksOnDifferentMachines) {
  for (std::uint32_t count = 1; count <= 5; ++count) {
    std::set<MachineId> used;
    for (const auto& run : place(count, {}, cluster(5, 8), Epoch(1)).ranges) {
      used.insert(run.worker.machine);
    }
    EXPECT_EQ(used.size(), count);
  }
}

TEST(Place, GivesAsManyRunsAsTheLinksAllow) {
  const auto runs_per_worker = [](const Coords& blocks) {
    const Decomposition grid(Grid{.cells = blocks, .blocks = blocks});
    const std::array exchanges{Links::adjacent(grid, Neighbors::faces)};
    return place(grid.block_count(), {}, cluster(4, 4), Epoch(1), exchanges).ranges.size() / 16;
  };
  EXPECT_EQ(runs_per_worker({1, 1, 4096}), 8);   // a chain is cheap to cut anywhere
  EXPECT_EQ(runs_per_worker({16, 16, 16}), 64);  // a quarter of each row cuts fewer than 8 runs
  EXPECT_EQ(runs_per_worker({64, 32, 32}), 1);   // each further run would cut two more planes
}

std::size_t links_between_machines(const Placement& placement, const Links& links) {
  std::size_t count = 0;
  for (BlockId block; block.value < placement.block_count(); ++block.value) {
    count += std::ranges::count_if(links.partners(block), [&](BlockId partner) {
      return placement.find(partner).worker.machine != placement.find(block).worker.machine;
    });
  }
  return count;
}

TEST(Interleave, GivesShortRangesOnAnyShapeWithNoMoreLinksBetweenMachines) {
  for (const Coords& shape :
       {Coords{13, 17, 19}, {23, 20, 9}, {41, 20, 5}, {6, 26, 26}, {7, 83, 7}, {4, 8, 128}}) {
    const Decomposition grid(Grid{.cells = shape, .blocks = shape});
    const std::array exchanges{Links::adjacent(grid, Neighbors::faces)};
    const auto machines = cluster(4, 4);
    const Placement plain = place(grid.block_count(), {}, machines, Epoch(1), exchanges);
    const Placement placement = interleave(plain, machines, exchanges);
    for (const Placement::Range& range : placement.ranges) {
      ASSERT_LE(range.blocks.size(), 17U) << "with rows of " << shape[2];
    }
    EXPECT_LE(links_between_machines(placement, exchanges[0]),
              links_between_machines(plain, exchanges[0]));
  }
}

TEST(Interleave, GivesEveryWorkerAboutAsManyBlocks) {
  std::mt19937 random(9);
  for (int trial = 0; trial < 100; ++trial) {
    const Coords shape{pick(random, 1, 30), pick(random, 1, 30), pick(random, 1, 30)};
    std::vector<Capacity> machines = cluster(pick(random, 1, 5), 1);
    for (Capacity& machine : machines) machine.workers = pick(random, 1, 5);
    const Decomposition grid(Grid{.cells = shape, .blocks = shape});
    const std::array exchanges{Links::adjacent(grid, Neighbors::faces)};
    const Placement placement = interleave(
        place(grid.block_count(), {}, machines, Epoch(3), exchanges), machines, exchanges);
    ASSERT_EQ(placement.block_count(), grid.block_count());
    const std::vector<double> given = loads(placement, machines, Epoch(3));
    EXPECT_LE(given.back() - given.front(), 1 + given.back() / 30) << "trial " << trial;
    ASSERT_LE(given.back(), 1 + 1.01 * grid.block_count() / std::ssize(given)) << "trial " << trial;
  }
}

TEST(Place, FollowsWeights) {
  PlacementHints hints{.weights = std::vector<float>(1000, 1)};
  std::fill_n(hints.weights.begin() + 500, 100, 11);
  const auto machines = cluster(4, 2);
  const auto given = loads(place(1000, hints, machines, Epoch(1)), machines, Epoch(1), hints);
  EXPECT_LE(given.back(), 2000 / 8 + 11);

  hints.weights.assign(1000, 0);
  EXPECT_EQ(loads(place(1000, hints, machines, Epoch(1)), machines, Epoch(1)).back(), 125);
  EXPECT_THROW(place(999, hints, machines, Epoch(1)), BadInput);
  hints.weights[3] = -1;
  EXPECT_THROW(place(1000, hints, machines, Epoch(1)), BadInput);
}

TEST(Place, DealsOutStripes) {
  const Placement placement = place(48, {.stripe = 2}, cluster(2, 3), Epoch(1));
  for (std::uint16_t block = 0; block < 48; ++block) {
    const WorkerId expected{MachineId(block / 24), static_cast<std::uint16_t>(block / 2 % 3)};
    EXPECT_EQ(placement.find(BlockId(block)).worker, expected);
  }
}

TEST(Place, ShortensStripesThatWouldLeaveWorkersIdle) {
  const Placement placement = place(48, {.stripe = 48}, cluster(2, 3), Epoch(1));
  EXPECT_EQ(placement.ranges.size(), 6);
}

TEST(Place, StripesTooLongToGoRoundLeaveNoWorkerIdleAndHeedWeights) {
  EXPECT_EQ(place(9, {.stripe = 9}, cluster(1, 8), Epoch(1)).ranges.size(), 8);

  const PlacementHints hints{.weights = {1, 1, 1, 1, 1, 1, 3, 3}, .stripe = 8};
  const Placement placement = place(8, hints, cluster(1, 2), Epoch(1));
  ASSERT_EQ(placement.ranges.size(), 2);
  EXPECT_EQ(placement.ranges.front().blocks.size(), 6);
}

TEST(Spread, MovesOnlyTheLostBlocksToAsManyWorkersAsItCan) {
  std::mt19937 random(8);
  for (int trial = 0; trial < 500; ++trial) {
    const int count = pick(random, 1, 300);
    const auto machines = cluster(pick(random, 1, 5), pick(random, 1, 6));
    const Placement before = place(count, {}, machines, Epoch(1));
    const BlockRanges lost = random_ranges(random, count);
    const Placement after = reassign(before, lost, {}, machines, Epoch(2));

    const std::set<BlockId> lost_blocks = members(lost);
    std::uint32_t moved = 0;
    for (BlockId block; block < BlockId(count); ++block.value) {
      const bool stays = after.find(block).worker == before.find(block).worker;
      ASSERT_EQ(after.find(block).since, Epoch(lost_blocks.contains(block) ? 2 : 1));
      ASSERT_TRUE(stays || lost_blocks.contains(block));
      moved += stays ? 0 : 1;
    }
    ASSERT_EQ(count_moved(before, after), moved);
    const std::vector<double> replayed = loads(after, machines, Epoch(2));
    ASSERT_EQ(replayed.size() - std::ranges::count(replayed, 0),
              std::min(replayed.size(), lost_blocks.size()));
    ASSERT_LE(replayed.back(), 1.5 * (replayed.front() + 1));
    ASSERT_EQ(from_bytes<Placement>(to_bytes(after)).ranges, after.ranges);
  }
}

TEST(Spread, GivesANewcomerMore) {
  const Placement before = place(280, {}, cluster(4, 1), Epoch(1));
  std::vector<Capacity> machines = cluster(5, 1);
  machines.erase(machines.begin());
  const Placement after = reassign(before, {range(0, 45)}, {}, machines, Epoch(2));
  EXPECT_THAT(loads(after, machines, Epoch(2)), testing::ElementsAre(10, 10, 10, 15));
  EXPECT_EQ(after.find(BlockId(44)).worker.machine, MachineId(4));
}

TEST(Spread, UsesFewMachinesWhereTheyHaveAWorkerForEachBlock) {
  std::vector<Capacity> machines = cluster(256, 16);
  const Placement before = place(65'536, {}, machines, Epoch(1));
  machines.erase(machines.begin());
  const Placement after = reassign(before, {range(0, 256)}, {}, machines, Epoch(2));
  std::set<MachineId> takers;
  for (BlockId block; block < BlockId(256); ++block.value) {
    takers.insert(after.find(block).worker.machine);
  }
  EXPECT_EQ(takers.size(), 32U);
  EXPECT_EQ(loads(after, machines, Epoch(2)).back(), 1);
}

TEST(Placement, StaysSmallAtFullScale) {
  std::vector<Capacity> machines = cluster(128, 32);
  Placement placement = place(65'536, {}, machines, Epoch(1));
  EXPECT_LT(serialized_size(placement), 34'000U);
  for (int death = 1; death <= 8; ++death) {
    const MachineId dead = machines.back().machine;
    machines.pop_back();
    std::vector<BlockRange> lost;
    for (const Placement::Range& run : placement.ranges) {
      if (run.worker.machine == dead) lost.push_back(run.blocks);
    }
    placement = reassign(placement, normalized(lost), {}, machines, Epoch(1 + death));
  }
  EXPECT_LT(serialized_size(placement), 50'000U);
}

TEST(Placement, WhateverIsReadCoversItsBlocks) {
  std::mt19937 random(9);
  int refused = 0;
  for (int trial = 0; trial < 5000; ++trial) {
    std::vector<std::uint8_t> bytes(pick(random, 1, 16));
    for (std::uint8_t& byte : bytes) byte = pick(random, 0, 255);
    try {
      BlockId next;
      for (const Placement::Range& run : from_bytes<Placement>(to_bytes(bytes)).ranges) {
        ASSERT_EQ(run.blocks.first, next);
        ASSERT_GT(run.blocks.end, next);
        next = run.blocks.end;
      }
    } catch (const Malformed&) {
      ++refused;
    }
  }
  EXPECT_GT(refused, 0);
  EXPECT_LT(refused, 5000);
}

}  // namespace
}  // namespace bw::test
