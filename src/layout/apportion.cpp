#include "layout/apportion.hpp"

#include <algorithm>
#include <numeric>

#include "base/require.hpp"

namespace bw {
namespace {

// From the census on machines of one core. See journal/roles-count-as-work.md.
constexpr double cut_over_small_piece = 5;
constexpr double max_cut_over_group = 0.25;

// The most that a machine can do in a time in which one usual worker does `time` blocks.
Portion most_in(double time, std::uint32_t group_blocks, const Capacity& machine) {
  const double budget = time * machine.workers * machine.speed;
  const auto groups = static_cast<std::uint32_t>(budget / group_blocks);
  const double spare = budget - groups * group_blocks;
  return {groups, static_cast<std::uint32_t>(std::max(spare / (1 + cut_over_small_piece),
                                                      spare - max_cut_over_group * group_blocks))};
}

double least_time(std::uint32_t groups, std::uint32_t group_blocks,
                  std::span<const Capacity> machines) {
  constexpr int halvings = 40;
  const double blocks = static_cast<double>(groups) * group_blocks;
  double rate = 0;
  for (const Capacity& one : machines) rate += one.workers * one.speed;
  double too_little = 0;
  double enough = (blocks + static_cast<double>(machines.size() + 1) * group_blocks) / rate;
  for (int i = 0; i < halvings; ++i) {
    const double time = std::midpoint(too_little, enough);
    double done = 0;
    for (const Capacity& one : machines) {
      const Portion most = most_in(time, group_blocks, one);
      done += most.groups * group_blocks + most.blocks;
    }
    (done >= blocks ? enough : too_little) = time;
  }
  return enough;
}

}  // namespace

double cost_of_cutting(double part, double whole) {
  return std::min(cut_over_small_piece * part, max_cut_over_group * whole);
}

std::vector<Portion> apportion(std::uint32_t groups, std::uint32_t group_blocks,
                               std::span<const Capacity> machines) {
  const double time = least_time(groups, group_blocks, machines);
  std::vector<Portion> portions;
  std::int64_t left = groups;
  for (const Capacity& one : machines)
    left -= portions.emplace_back(most_in(time, group_blocks, one)).groups;

  // They may have room for more than there is. Those that would finish last give it up.
  const auto finish = [&](std::size_t i) {
    return portions[i].groups / (machines[i].workers * machines[i].speed);
  };
  std::vector<std::size_t> by_finish(machines.size());
  std::iota(by_finish.begin(), by_finish.end(), 0);
  std::ranges::stable_sort(by_finish, {}, finish);
  for (auto last = by_finish.rbegin(); left < 0; ++left, ++last) {
    BW_REQUIRE(last != by_finish.rend() && portions[*last].groups > 0);
    --portions[*last].groups;
  }
  left *= group_blocks;
  for (const std::size_t i : by_finish) {
    portions[i].blocks = std::min<std::int64_t>(portions[i].blocks, left);
    left -= portions[i].blocks;
  }
  BW_REQUIRE(left == 0);
  return portions;
}

}  // namespace bw
