#include "layout/interleave.hpp"

#include <algorithm>
#include <cmath>
#include <map>
#include <set>

#include "layout/link_count.hpp"

namespace bw {
namespace {

// Each worker gets between these many ranges.
constexpr double min_ranges_per_worker = 16;
constexpr double max_ranges_per_worker = 256;
// With fewer blocks there is too little to spread. With more they are small, and then run faster in
// long ranges.
constexpr double min_blocks_per_worker = 128;
constexpr double max_blocks_per_worker = 2048;
constexpr double max_imbalance = 1.01;  // the most blocks on a worker, over the mean
// These bound the size of the ledger's record, and the coordinator's time for trying the cycles.
constexpr double max_ranges = 32'768;
constexpr std::uint32_t max_blocks = 131'072;
constexpr int lengths_per_stride = 8;
constexpr std::size_t max_lengths = 12;

// A link between machines costs about this many links between the workers of one machine, since
// its messages are also logged, hashed, encrypted and sent through the kernel.
constexpr double cost_between_machines = 6;
// Spreading uneven work is worth letting this share of all links leave their worker too.
constexpr double affordable_share_of_links = 0.15;

// Which of `parts` equal parts of its cycle an item falls into. The last cycle may be short. If
// the parts are not whole numbers of items, their bounds drift by one item from the first cycle to
// the last. That evens out the parts, and still gives neighboring cycles nearly the same bounds.
std::size_t part_of(std::size_t item, std::size_t items, double cycle, std::size_t parts) {
  const auto total = static_cast<double>(items);
  const double index = std::floor((static_cast<double>(item) + 0.5) / cycle);
  const double length = std::min(cycle, total - index * cycle);
  const double drift = (index + 0.5) / std::ceil(total / cycle);
  const double offset = std::max(static_cast<double>(item) + drift - index * cycle, 0.0);
  return std::min(static_cast<std::size_t>(offset * static_cast<double>(parts) / length),
                  parts - 1);
}

// Divides each cycle of blocks among the machines, and then each cycle of a machine's own blocks
// among its workers.
Owners owners_for(std::uint32_t block_count, std::span<const Capacity> machines,
                  double machine_cycle, double worker_cycle) {
  std::vector<std::size_t> machine_of_part;
  for (std::size_t i = 0; i < machines.size(); ++i) {
    machine_of_part.insert(machine_of_part.end(), machines[i].workers, i);
  }
  std::vector<std::vector<std::uint32_t>> held(machines.size());
  for (std::uint32_t block = 0; block < block_count; ++block) {
    const std::size_t part = part_of(block, block_count, machine_cycle, machine_of_part.size());
    held[machine_of_part[part]].push_back(block);
  }
  Owners owners(block_count);
  for (std::size_t i = 0; i < machines.size(); ++i) {
    for (std::size_t item = 0; item < held[i].size(); ++item) {
      const std::size_t slot = part_of(item, held[i].size(), worker_cycle, machines[i].workers);
      owners[held[i][item]] = {machines[i].machine, static_cast<std::uint16_t>(slot)};
    }
  }
  return owners;
}

double most_blocks(const Owners& owners) {
  std::map<WorkerId, double> counts;
  double most = 0;
  for (const WorkerId owner : owners) most = std::max(most, ++counts[owner]);
  return most;
}

// In links between the workers of one machine.
double cost_of(const LinkCount& links) {
  return links.between_workers + (cost_between_machines - 1) * links.between_machines;
}

// The lengths of the grid's rows and planes, since the first block's partners begin the second of
// each. The whole grid is the last of them.
std::set<double> strides_of(std::span<const Links> exchanges, std::uint32_t block_count) {
  constexpr std::size_t max_strides = 4;
  std::set<double> strides{static_cast<double>(block_count)};
  for (const Links& exchange : exchanges) {
    for (const BlockId partner : exchange.partners(BlockId(0))) {
      const bool fits = partner.value > 1 && block_count % partner.value == 0;
      if (fits && strides.size() < max_strides) strides.insert(partner.value);
    }
  }
  return strides;
}

// Cycles within the bounds that are one stride, and then the longest that are a whole number of
// strides or an even part of one.
std::set<double> cycles_that_fit(const std::set<double>& strides, double shortest, double longest) {
  std::set<double> cycles(strides.lower_bound(shortest), strides.upper_bound(longest));
  for (int i = 0; i < lengths_per_stride; ++i) {
    for (const double stride : strides) {
      const double cycle = stride > longest ? stride / (std::ceil(stride / longest) + i)
                                            : stride * (std::floor(longest / stride) - i);
      if (cycle >= shortest && cycles.size() < max_lengths) cycles.insert(cycle);
    }
  }
  return cycles;
}

}  // namespace

Placement interleave(Placement plain, std::span<const Capacity> machines,
                     std::span<const Links> exchanges) {
  const std::uint32_t block_count = plain.block_count();
  double workers = 0;
  for (const Capacity& machine : machines) workers += machine.workers;
  const double blocks_per_worker = block_count / workers;
  if (workers == 1 || block_count > max_blocks) return plain;
  if (blocks_per_worker < min_blocks_per_worker || blocks_per_worker > max_blocks_per_worker) {
    return plain;
  }

  const double shortest_range =
      std::max({1.0, blocks_per_worker / max_ranges_per_worker, block_count / max_ranges});
  const double longest_range = blocks_per_worker / min_ranges_per_worker;
  if (shortest_range > longest_range) return plain;
  const double slots = machines.front().workers;
  const bool is_spread_already =
      static_cast<double>(plain.ranges.size()) >= workers * min_ranges_per_worker;
  const LinkCount links = count_links(owners_of(plain), exchanges);
  double to_beat = cost_of(links) + (is_spread_already ? 0 : affordable_share_of_links * links.all);

  Owners best;
  const std::set<double> strides = strides_of(exchanges, block_count);
  for (const double machine_cycle : strides) {
    const bool is_whole = machine_cycle == block_count;
    if (!is_whole && (machines.size() == 1 || machine_cycle < workers * shortest_range)) continue;
    // Among a machine's own blocks, its piece of one cycle is followed by its piece of the next.
    std::set<double> own_strides(strides.begin(), strides.find(machine_cycle));
    if (!is_whole) own_strides.insert(machine_cycle * slots / workers);
    for (const double worker_cycle :
         cycles_that_fit(own_strides, slots * shortest_range, slots * longest_range)) {
      Owners owners = owners_for(block_count, machines, machine_cycle, worker_cycle);
      const double cost = cost_of(count_links(owners, exchanges));
      if (cost >= to_beat || most_blocks(owners) > max_imbalance * blocks_per_worker + 1) continue;
      to_beat = cost;
      best = std::move(owners);
    }
  }
  if (best.empty()) return plain;

  Placement placement;
  for (BlockId block; block.value < block_count; block = block + 1) {
    placement.append({{block, block + 1}, best[block.value], plain.ranges.front().since});
  }
  return placement;
}

}  // namespace bw
