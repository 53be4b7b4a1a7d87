#include "layout/balance.hpp"

#include <algorithm>
#include <map>

namespace bw {
namespace {

constexpr double tolerance = 1.02;  // of the mean
constexpr float hot_beyond = 3;     // times its worker's median

struct WorkerLoad {
  double load = 0;  // in its own time
  double slowness = 1;
  std::vector<BlockId> blocks;
  bool takes_blocks = false;
};
using WorkerLoads = std::map<WorkerId, WorkerLoad>;

double busiest(const WorkerLoads& shares) {
  double most = 0;
  for (const auto& [worker, share] : shares) most = std::max(most, share.load);
  return most;
}

// Hot blocks first, the hottest first, since few of them need to move. Then the rest by id, so that
// neighbors move together and keep their links.
void sort_for_leaving(std::vector<BlockId>& blocks, std::span<const float> costs) {
  const auto cost_of = [&](BlockId block) { return costs[block.value]; };
  std::ranges::nth_element(blocks, blocks.begin() + (std::ssize(blocks) - 1) / 2, {}, cost_of);
  const float hot = hot_beyond * cost_of(blocks[(blocks.size() - 1) / 2]);
  std::ranges::sort(blocks, {}, [&](BlockId block) {
    return std::pair(cost_of(block) > hot ? -cost_of(block) : 0, block);
  });
}

// A worker with room on the same machine, where envelopes are cheap; otherwise the least loaded.
WorkerLoads::iterator find_room(WorkerLoads& shares, MachineId near, double cost, double level) {
  return std::ranges::min_element(shares, {}, [&](const auto& entry) {
    const auto& [worker, share] = entry;
    const double load = share.load + cost * share.slowness;
    return std::tuple(!share.takes_blocks, !(worker.machine == near && load <= level), load);
  });
}

}  // namespace

Placement balance(const Placement& placement, std::span<const float> costs,
                  std::span<const Capacity> machines, Epoch epoch, const Slowness& slowness) {
  const auto slowness_of = [&](MachineId one) {
    return slowness.contains(one) ? slowness.at(one) : 1;
  };
  WorkerLoads shares;
  double workers = 0;  // of the usual speed
  for (const auto [machine, slots] : machines) {
    workers += slots / slowness_of(machine);
    for (std::uint16_t slot = 0; slot < slots; ++slot) {
      shares[{machine, slot}] = {.slowness = slowness_of(machine), .takes_blocks = true};
    }
  }
  double work = 0;
  for (const Placement::Range& run : placement.ranges) {
    WorkerLoad& share = shares[run.worker];
    share.slowness = slowness_of(run.worker.machine);
    for (BlockId block = run.blocks.first; block < run.blocks.end; block = block + 1) {
      share.blocks.push_back(block);
      share.load += costs[block.value];
      work += costs[block.value] / share.slowness;
    }
  }
  const double level = tolerance * work / workers;
  const double busiest_before = busiest(shares);

  std::vector<WorkerLoads::iterator> givers;
  for (auto share = shares.begin(); share != shares.end(); ++share) {
    if (share->second.load > level) givers.push_back(share);
  }
  std::ranges::stable_sort(givers, std::greater(), [](auto giver) { return giver->second.load; });

  std::map<BlockId, WorkerId> moves;
  for (const auto giver : givers) {
    auto& [worker, share] = *giver;
    sort_for_leaving(share.blocks, costs);
    auto taker = shares.end();
    for (const BlockId block : share.blocks) {
      if (share.load <= level) break;
      const double cost = costs[block.value] / share.slowness;
      const auto load_after = [&] { return taker->second.load + cost * taker->second.slowness; };
      if (taker == shares.end() || load_after() > level) {
        taker = find_room(shares, worker.machine, cost, level);
      }
      if (load_after() >= share.load) continue;
      taker->second.load = load_after();
      share.load -= costs[block.value];
      moves[block] = taker->first;
    }
  }
  return busiest(shares) * tolerance < busiest_before ? with_moves(placement, moves, epoch)
                                                      : placement;
}

}  // namespace bw
