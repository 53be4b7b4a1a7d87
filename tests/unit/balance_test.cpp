#include "layout/balance.hpp"

#include <gtest/gtest.h>

#include <map>
#include <numeric>
#include <random>

namespace bw {
namespace {

constexpr Epoch first(1);
constexpr Epoch second(2);

std::vector<Capacity> machines_of(int count, std::uint16_t workers) {
  std::vector<Capacity> machines;
  machines.reserve(count);
  for (int i = 0; i < count; ++i) machines.push_back({MachineId(i), workers});
  return machines;
}

double busiest(const Placement& placement, const std::vector<float>& costs) {
  std::map<WorkerId, double> loads;
  double most = 0;
  for (BlockId block; block.value < costs.size(); block = block + 1) {
    most = std::max(most, loads[placement.find(block).worker] += costs[block.value]);
  }
  return most;
}

double mean(const std::vector<float>& costs, int workers) {
  return std::reduce(costs.begin(), costs.end(), 0.0) / workers;
}

TEST(Balance, MovesOnlyTheHotBlocks) {
  const auto machines = machines_of(4, 4);
  const Placement before = place(4096, {}, machines, first);
  std::vector<float> costs(4096, 1);
  std::fill_n(costs.begin() + 2048, 64, 50);
  const Placement after = balance(before, costs, machines, second);
  EXPECT_LE(busiest(after, costs), mean(costs, 16) + 50);
  EXPECT_LE(count_moved(before, after), 64U);
}

TEST(Balance, GivesANewcomerItsShareInLongRuns) {
  const Placement before = place(4096, {}, machines_of(3, 4), first);
  const std::vector<float> costs(4096, 1);
  const Placement after = balance(before, costs, machines_of(4, 4), second);
  EXPECT_LE(busiest(after, costs), 1.03 * mean(costs, 16));
  EXPECT_LE(count_moved(before, after), 1024U);
  EXPECT_LE(after.ranges.size(), before.ranges.size() + 32);
}

TEST(Balance, LeavesAloneWhatNoMoveWouldHelp) {
  const auto machines = machines_of(2, 2);
  const Placement before = place(4, {}, machines, first);
  EXPECT_EQ(balance(before, std::vector<float>{1, 100, 1, 1}, machines, second).ranges,
            before.ranges);
}

TEST(Balance, NeverMakesThingsWorseAndMarksExactlyWhatMoved) {
  std::mt19937 random(1);
  for (int trial = 0; trial < 500; ++trial) {
    std::vector<float> costs(1 + random() % 200);
    for (float& cost : costs) cost = static_cast<float>(random() % (random() % 8 == 0 ? 500 : 10));
    const auto machines = machines_of(static_cast<int>(1 + random() % 5), 1 + random() % 3);
    const auto takers = std::span(machines).first(1 + random() % machines.size());
    const Placement before = place(costs.size(), {}, machines, first);
    const Placement after = balance(before, costs, takers, second);

    ASSERT_EQ(after.block_count(), costs.size());
    ASSERT_LE(busiest(after, costs), busiest(before, costs));
    for (BlockId block; block.value < costs.size(); block = block + 1) {
      const bool moved = after.find(block).worker != before.find(block).worker;
      ASSERT_EQ(after.find(block).since, moved ? second : first);
      ASSERT_TRUE(!moved || after.find(block).worker.machine <= takers.back().machine);
    }
  }
}

TEST(Balance, ASlowMachineKeepsOnlyWhatItCanDoInTheSameTime) {
  std::vector<Capacity> machines = machines_of(8, 1);
  const Placement before = place(8 * 29, {}, machines, first, {});
  machines[3].speed = 0.25;
  const auto is_slow = [](const Placement& placement, BlockId block) {
    return placement.find(block).worker.machine == MachineId(3);
  };
  const auto costs_under = [&](const Placement& placement) {
    std::vector<float> costs(placement.block_count());
    for (BlockId block; block.value < costs.size(); block = block + 1)
      costs[block.value] = is_slow(placement, block) ? 4 : 1;
    return costs;
  };
  const Placement after = balance(before, costs_under(before), machines, second);
  EXPECT_EQ(busiest(after, costs_under(after)), 32);  // 232 blocks for 7.25 workers
}

}  // namespace
}  // namespace bw
