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

double busiest(const WorkerLoads& loads) {
  double most = 0;
  for (const auto& [worker, worker_load] : loads) most = std::max(most, worker_load.load);
  return most;
}

// Sorts a worker's blocks into the order in which they should move. Hot blocks come first, by
// falling cost, since few of them need to move. The rest follow by id, so that neighbors move
// together and keep their links.
void sort_for_leaving(std::vector<BlockId>& blocks, std::span<const float> costs) {
  const auto cost_of = [&](BlockId block) { return costs[block.value]; };
  std::ranges::nth_element(blocks, blocks.begin() + (std::ssize(blocks) - 1) / 2, {}, cost_of);
  const float hot = hot_beyond * cost_of(blocks[(blocks.size() - 1) / 2]);
  std::ranges::sort(blocks, {}, [&](BlockId block) {
    return std::pair(cost_of(block) > hot ? -cost_of(block) : 0, block);
  });
}

// Chooses where a block goes: to a worker with room on the same machine, where envelopes are cheap,
// or else to the least loaded.
WorkerLoads::iterator find_room(WorkerLoads& loads, MachineId near, double cost, double level) {
  return std::ranges::min_element(loads, {}, [&](const auto& entry) {
    const auto& [worker, worker_load] = entry;
    const double load = worker_load.load + cost * worker_load.slowness;
    return std::tuple(!worker_load.takes_blocks, !(worker.machine == near && load <= level), load);
  });
}

}  // namespace

Placement balance(const Placement& placement, std::span<const float> costs,
                  std::span<const Capacity> machines, Epoch epoch) {
  WorkerLoads loads;
  double workers = 0;  // of the usual speed
  for (const Capacity& one : machines) {
    workers += one.workers * one.speed;
    for (std::uint16_t slot = 0; slot < one.workers && one.speed > 0; ++slot) {
      loads[{one.machine, slot}] = {.slowness = 1 / one.speed, .takes_blocks = true};
    }
  }
  double work = 0;
  for (const Placement::Range& range : placement.ranges) {
    WorkerLoad& worker_load = loads[range.worker];
    for (BlockId block = range.blocks.first; block < range.blocks.end; block = block + 1) {
      worker_load.blocks.push_back(block);
      worker_load.load += costs[block.value];
      work += costs[block.value] / worker_load.slowness;
    }
  }
  const double level = tolerance * work / workers;
  const double busiest_before = busiest(loads);

  std::vector<WorkerLoads::iterator> givers;
  for (auto worker_load = loads.begin(); worker_load != loads.end(); ++worker_load) {
    if (worker_load->second.load > level) givers.push_back(worker_load);
  }
  std::ranges::stable_sort(givers, std::greater(), [](auto giver) { return giver->second.load; });

  std::map<BlockId, WorkerId> moves;
  for (const auto giver : givers) {
    auto& [worker, worker_load] = *giver;
    sort_for_leaving(worker_load.blocks, costs);
    auto taker = loads.end();
    for (const BlockId block : worker_load.blocks) {
      if (worker_load.load <= level) break;
      const double cost = costs[block.value] / worker_load.slowness;
      const auto load_after = [&] { return taker->second.load + cost * taker->second.slowness; };
      if (taker == loads.end() || load_after() > level) {
        taker = find_room(loads, worker.machine, cost, level);
      }
      if (load_after() >= worker_load.load) continue;
      taker->second.load = load_after();
      worker_load.load -= costs[block.value];
      moves[block] = taker->first;
    }
  }
  return busiest(loads) * tolerance < busiest_before ? with_moves(placement, moves, epoch)
                                                     : placement;
}

}  // namespace bw
