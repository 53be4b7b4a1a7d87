// Chooses a worker for each block. Each machine gets one range of consecutive blocks, and perhaps a
// piece of a group. Each goes to its workers round-robin: each cycle gives every worker one shorter
// range. See journal/placement.md.

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <limits>
#include <map>
#include <numeric>
#include <queue>

#include "base/require.hpp"
#include "layout/apportion.hpp"
#include "layout/link_count.hpp"
#include "layout/placement.hpp"

namespace bw {
namespace {

// More ranges spread a hot region over more workers. Fewer keep more links and merges inside one.
constexpr std::uint32_t max_ranges_per_worker = 8;
// A job that can afford that many gets still more if they cut fewer links. They do when each cycle
// is one row of the grid, so that a worker holds the same columns in every row.
constexpr std::uint32_t max_ranges_that_fit = 64;
constexpr std::uint32_t ranges_without_links = 4;
constexpr std::uint32_t min_range_blocks = 4;

// The links that may leave a worker for the sake of more ranges: a modest share and number of them,
// or else little more than must leave anyway.
constexpr double affordable_share_of_links = 0.25;
constexpr double affordable_links_per_worker = 512;
constexpr double affordable_beyond_fewest = 1.25;

// Lost blocks go to no more machines than this, if those have a worker for each. Every further one
// must connect to the neighbors of its blocks, and any of them may be slow to.
constexpr std::size_t machines_enough_to_replay = 32;

// A worker that holds nothing replays this many times as much as the busiest.
constexpr double idle_worker_share = 1.5;

// What a reserved machine is taken to manage, if it has blocks all the same. Its roles may prove
// light, so a job does not do without it if another worker would then take twice as long.
constexpr double speed_if_reserved = 0.5;

// The weight of each block, all of them positive.
std::vector<double> weights_of(const PlacementHints& hints, std::uint32_t block_count) {
  check_hints(hints, block_count);
  std::vector<double> weights(hints.weights.begin(), hints.weights.end());
  const double total = std::reduce(weights.begin(), weights.end());
  if (total == 0) weights.assign(block_count, 1);
  // No block is free: each takes memory and an envelope in every round.
  for (double& weight : weights) weight = std::max(weight, total / block_count / 100);
  return weights;
}

// Weighs and divides a sequence of blocks.
class Scale {
 public:
  explicit Scale(std::span<const double> weights) : before_(weights.size() + 1) {
    std::partial_sum(weights.begin(), weights.end(), before_.begin() + 1);
  }

  double weigh(BlockRange range) const {
    return before_[range.end.value] - before_[range.first.value];
  }

  // Consecutive ranges of `whole`, perhaps empty, whose weights are in proportion to `shares`.
  std::vector<BlockRange> divide(BlockRange whole, std::span<const double> shares) const {
    const double total = std::reduce(shares.begin(), shares.end());
    BW_REQUIRE(total > 0);
    std::vector<BlockRange> ranges;
    BlockId next = whole.first;
    double given = 0;
    for (const double share : shares) {
      given += share;
      const double goal = before_[whole.first.value] + weigh(whole) * given / total;
      const BlockId first = next;
      while (next < whole.end && before_[next.value] + before_[next.value + 1] <= 2 * goal) {
        ++next.value;
      }
      ranges.push_back({first, next});
    }
    ranges.back().end = whole.end;
    return ranges;
  }

 private:
  std::vector<double> before_;  // the weight of all blocks before each
};

// Blocks for one slot of a machine.
struct Assignment {
  BlockRange blocks;
  std::uint16_t slot;
};

// Goes round the workers a few times. Each cycle makes up for the rounding of those before it.
std::vector<Assignment> assign_round_robin(const Scale& scale, BlockRange blocks,
                                           std::uint16_t workers, std::uint32_t max_cycles) {
  const std::vector<double> cycles(
      std::clamp(blocks.size() / workers / min_range_blocks, 1U, max_cycles), 1);
  std::vector<Assignment> assignments;
  std::vector<double> owed(workers);
  for (const BlockRange cycle : scale.divide(blocks, cycles)) {
    if (cycle.size() == 0) continue;
    std::vector<double> shares;
    for (double& weight : owed) {
      weight += scale.weigh(cycle) / workers;
      shares.push_back(std::max(weight, 0.0));
    }
    std::uint16_t slot = 0;
    for (const BlockRange range : scale.divide(cycle, shares)) {
      owed[slot] -= scale.weigh(range);
      assignments.push_back({range, slot++});
    }
  }
  return assignments;
}

// The heaviest stripes go first, each to the worker that has least so far, so that the light ones
// even out what is left. For equal weights that is round-robin.
std::vector<Assignment> assign_stripes(const Scale& scale, BlockRange blocks, std::uint16_t workers,
                                       std::uint32_t stripe) {
  const bool go_round = stripe <= blocks.size() / workers;
  if (!go_round) return assign_round_robin(scale, blocks, workers, 1);
  std::vector<Assignment> assignments;
  for (BlockId first = blocks.first; first < blocks.end; first = assignments.back().blocks.end) {
    assignments.push_back({{first, first + std::min(stripe, blocks.end.value - first.value)}, 0});
  }
  std::ranges::stable_sort(assignments, std::greater(), [&](const Assignment& assignment) {
    return scale.weigh(assignment.blocks);
  });
  std::vector<double> loads(workers);
  for (Assignment& assignment : assignments) {
    const auto least = std::ranges::min_element(loads);
    *least += scale.weigh(assignment.blocks);
    assignment.slot = least - loads.begin();
  }
  std::ranges::sort(assignments, {}, &Assignment::blocks);
  return assignments;
}

using Stretches = std::vector<std::pair<BlockRange, Capacity>>;  // by rising ids

Stretches divide_among(const Scale& scale, std::uint32_t block_count, std::uint32_t group,
                       std::span<const Capacity> machines) {
  Stretches stretches;
  BlockId next;
  std::vector<double> shares;
  for (const Capacity& machine : machines) {
    BW_REQUIRE(machine.workers > 0);
    shares.push_back(machine.workers * machine.speed);
  }
  if (group > 1) {
    const std::vector<Portion> portions = apportion(block_count / group, group, machines);
    for (std::size_t i = 0; i < machines.size(); ++i) {
      stretches.push_back({{next, next + portions[i].groups * group}, machines[i]});
      next = stretches.back().first.end;
      shares[i] = portions[i].blocks;
    }
    if (next.value == block_count) return stretches;
  }
  const std::vector<BlockRange> ranges = scale.divide({next, BlockId(block_count)}, shares);
  for (std::size_t i = 0; i < machines.size(); ++i) stretches.emplace_back(ranges[i], machines[i]);
  return stretches;
}

Placement assign(const Scale& scale, const Stretches& stretches, std::uint32_t stripe,
                 std::uint32_t cycles, Epoch epoch) {
  Placement placement;
  for (const auto& [blocks, one] : stretches) {
    for (const Assignment& assignment :
         stripe > 0 ? assign_stripes(scale, blocks, one.workers, stripe)
                    : assign_round_robin(scale, blocks, one.workers, cycles)) {
      placement.append({assignment.blocks, {one.machine, assignment.slot}, epoch});
    }
  }
  return placement;
}

// For each machine, what the groups cost it of which it holds only a part.
std::map<MachineId, double> costs_of_cuts(const Placement& placement, const Scale& scale,
                                          std::uint32_t group) {
  std::map<MachineId, double> costs;
  for (BlockId first; group > 1 && first.value < placement.block_count(); first = first + group) {
    std::map<MachineId, double> parts;
    for (BlockId block = first; block < first + group; block = block + 1) {
      parts[placement.find(block).worker.machine] += scale.weigh({block, block + 1});
    }
    if (parts.size() == 1) continue;
    for (const auto& [machine, part] : parts)
      costs[machine] += cost_of_cutting(part, scale.weigh({first, first + group}));
  }
  return costs;
}

std::vector<Capacity> unreserved(std::span<const Capacity> machines) {
  std::vector<Capacity> some(machines.begin(), machines.end());
  std::erase_if(some, [](const Capacity& one) { return one.speed == 0; });
  BW_REQUIRE(!some.empty());
  return some;
}

struct MeanLinks {
  double all = 0;
  double leaving = 0;  // their worker
};

MeanLinks links_per_exchange(const Placement& placement, std::span<const Links> exchanges) {
  const LinkCount links = count_links(owners_of(placement), exchanges);
  const auto count = static_cast<double>(exchanges.size());
  return {links.all / count, links.between_workers / count};
}

// Leaves in `kept` only the least loaded machines, as many as `count` lost blocks have use for.
void narrow(std::map<WorkerId, double>& kept, std::span<const Capacity> machines,
            std::size_t count) {
  std::map<MachineId, double> loads;
  for (const auto& [worker, weight] : kept) loads[worker.machine] += weight;
  std::vector<Capacity> ranked(machines.begin(), machines.end());
  std::ranges::stable_sort(
      ranked, {}, [&](Capacity one) { return loads[one.machine] / one.workers / one.speed; });
  std::size_t workers = 0;
  for (std::size_t i = 0; i < ranked.size(); workers += ranked[i++].workers) {
    if (i < machines_enough_to_replay || workers < count) continue;
    kept.erase(kept.lower_bound({ranked[i].machine, 0}),
               kept.upper_bound({ranked[i].machine, UINT16_MAX}));
  }
}

// How many of `count` lost blocks each worker takes, given its speed and the weight that it keeps.
std::vector<double> replay_shares(const std::map<WorkerId, double>& kept,
                                  std::span<const Capacity> machines, std::uint32_t count,
                                  double backlog) {
  struct Taker {
    double cost;         // if it takes one more
    std::uint16_t slot;  // settles ties, so that a few blocks go to different machines
    std::size_t index;
    double cost_per_block;
    auto operator<=>(const Taker&) const = default;
  };
  std::map<MachineId, double> speeds;
  for (const Capacity& one : machines) speeds[one.machine] = one.speed;
  double most = 0;
  for (const auto& [worker, weight] : kept) most = std::max(most, weight);
  std::priority_queue<Taker, std::vector<Taker>, std::greater<>> takers;
  for (const auto& [worker, weight] : kept) {
    const double cost =
        (1 + (most > 0 ? (idle_worker_share - 1) * weight / most : 0)) / speeds[worker.machine];
    takers.push({weight > 0 ? cost + backlog : cost, worker.slot, takers.size(), cost});
  }
  std::vector<double> shares(kept.size());
  for (; count > 0; --count) {
    Taker taker = takers.top();
    takers.pop();
    ++shares[taker.index];
    taker.cost += taker.cost_per_block;
    takers.push(taker);
  }
  return shares;
}

}  // namespace

void check_hints(const PlacementHints& hints, std::uint32_t block_count) {
  if (hints.group > 0 && block_count % hints.group != 0) {
    throw BadInput(fmt::format("the job has {} blocks, which make no whole number of groups of {}",
                               block_count, hints.group));
  }
  if (!hints.weights.empty() && hints.weights.size() != block_count) {
    throw BadInput(fmt::format("the job has {} blocks but {} weights: give one for each block",
                               block_count, hints.weights.size()));
  }
  for (std::size_t block = 0; block < hints.weights.size(); ++block) {
    if (std::isfinite(hints.weights[block]) && hints.weights[block] >= 0) continue;
    throw BadInput(fmt::format("block {} has weight {}: give a finite number, 0 or more", block,
                               hints.weights[block]));
  }
}

// Workers that share a core take as long as all their blocks together.
double time_for(const Placement& placement, const PlacementHints& hints,
                std::span<const Capacity> machines) {
  const Scale scale(weights_of(hints, placement.block_count()));
  std::map<WorkerId, double> weights;
  for (const Placement::Range& range : placement.ranges)
    weights[range.worker] += scale.weigh(range.blocks);
  std::map<MachineId, double> cuts = costs_of_cuts(placement, scale, hints.group);
  double longest = 0;
  for (const Capacity& one : machines) {
    double all = 0;
    double heaviest = 0;
    for (std::uint16_t slot = 0; slot < one.workers; ++slot) {
      all += weights[{one.machine, slot}];
      heaviest = std::max(heaviest, weights[{one.machine, slot}]);
    }
    const double time = std::max(all / one.workers, heaviest / one.workers_per_core) +
                        cuts[one.machine] / one.workers;
    longest = std::max(longest, time / (one.speed > 0 ? one.speed : speed_if_reserved));
  }
  return longest;
}

Placement place(std::uint32_t block_count, const PlacementHints& hints,
                std::span<const Capacity> capacities, Epoch epoch,
                std::span<const Links> exchanges) {
  const std::vector<Capacity> machines = unreserved(capacities);
  const Scale scale(weights_of(hints, block_count));
  const Stretches stretches = divide_among(scale, block_count, hints.group, machines);
  const auto in_cycles = [&](std::uint32_t cycles) {
    return assign(scale, stretches, hints.stripe, cycles, epoch);
  };
  if (hints.stripe > 0 || exchanges.empty()) return in_cycles(ranges_without_links);

  std::map<std::uint32_t, double, std::greater<>> leaving;  // by cycles
  double all = 0;
  double fewest = std::numeric_limits<double>::max();
  for (std::uint32_t cycles = 1; cycles <= max_ranges_per_worker; cycles *= 2) {
    const MeanLinks count = links_per_exchange(in_cycles(cycles), exchanges);
    leaving[cycles] = count.leaving;
    all = count.all;
    fewest = std::min(fewest, count.leaving);
  }
  double workers = 0;
  for (const Capacity& machine : machines) workers += machine.workers;
  const double affordable =
      std::max(std::min(all * affordable_share_of_links, workers * affordable_links_per_worker),
               fewest * affordable_beyond_fewest);
  const auto is_affordable = [&](const auto& entry) { return entry.second <= affordable; };
  std::uint32_t cycles = std::ranges::find_if(leaving, is_affordable)->first;
  if (cycles < max_ranges_per_worker) return in_cycles(cycles);

  for (std::uint32_t more = 2 * cycles; more <= max_ranges_that_fit; more *= 2) {
    leaving[more] = links_per_exchange(in_cycles(more), exchanges).leaving;
    if (leaving[more] < leaving[cycles]) cycles = more;
  }
  return in_cycles(cycles);
}

Placement reassign(const Placement& placement, const BlockRanges& lost, const PlacementHints& hints,
                   std::span<const Capacity> capacities, Epoch epoch, double backlog) {
  const std::vector<Capacity> machines = unreserved(capacities);
  const std::vector<double> weights = weights_of(hints, placement.block_count());
  std::map<WorkerId, double> kept;
  for (const Capacity& one : machines) {
    for (std::uint16_t slot = 0; slot < one.workers; ++slot) kept[{one.machine, slot}] = 0;
  }

  std::vector<BlockId> moving;
  std::vector<double> moving_weights;
  auto next_lost = lost.begin();
  for (const Placement::Range& range : placement.ranges) {
    const auto holder = kept.find(range.worker);
    for (BlockId block = range.blocks.first; block < range.blocks.end; ++block.value) {
      while (next_lost != lost.end() && next_lost->end <= block) ++next_lost;
      if (next_lost != lost.end() && next_lost->contains(block)) {
        moving.push_back(block);
        moving_weights.push_back(weights[block.value]);
      } else if (holder != kept.end()) {
        holder->second += weights[block.value];
      }
    }
  }
  if (moving.empty()) return placement;
  narrow(kept, machines, moving.size());

  // These ranges count places in `moving`, and not block ids.
  const BlockRange all{BlockId(0), BlockId(moving.size())};
  std::map<BlockId, WorkerId> moves;
  auto taker = kept.begin();
  for (const BlockRange range :
       Scale(moving_weights).divide(all, replay_shares(kept, machines, all.size(), backlog))) {
    for (const BlockId block : std::span(moving).subspan(range.first.value, range.size())) {
      moves.emplace_hint(moves.end(), block, taker->first);
    }
    ++taker;
  }
  return with_moves(placement, moves, epoch);
}

}  // namespace bw
