#include "layout/balance.hpp"

#include <algorithm>
#include <map>
#include <numeric>

namespace bw {
namespace {

constexpr double tolerance = 1.02;  // of the mean
constexpr float hot_beyond = 3;     // times its worker's median

struct Share {
  double load = 0;
  std::vector<BlockId> blocks;
  bool takes_blocks = false;
};
using Shares = std::map<WorkerId, Share>;

double busiest(const Shares& shares) {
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

// A worker with room on the same machine, where letters are cheap; otherwise the least loaded.
Shares::iterator find_room(Shares& shares, MachineId near, double cost, double level) {
  return std::ranges::min_element(shares, {}, [&](const auto& entry) {
    const auto& [worker, share] = entry;
    const bool fits_nearby = worker.machine == near && share.load + cost <= level;
    return std::tuple(!share.takes_blocks, !fits_nearby, share.load);
  });
}

}  // namespace

Placement balance(const Placement& placement, std::span<const float> costs,
                  std::span<const Capacity> machines, Epoch epoch) {
  Shares shares;
  for (const auto [machine, workers] : machines) {
    for (std::uint16_t slot = 0; slot < workers; ++slot)
      shares[{machine, slot}].takes_blocks = true;
  }
  const double level =
      tolerance * std::reduce(costs.begin(), costs.end(), 0.0) / static_cast<double>(shares.size());
  for (const Placement::Run& run : placement.runs) {
    Share& share = shares[run.worker];
    for (BlockId block = run.blocks.first; block < run.blocks.end; block = block + 1) {
      share.blocks.push_back(block);
      share.load += costs[block.value];
    }
  }
  const double busiest_before = busiest(shares);

  std::vector<Shares::iterator> givers;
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
      const double cost = costs[block.value];
      if (taker == shares.end() || taker->second.load + cost > level) {
        taker = find_room(shares, worker.machine, cost, level);
      }
      if (taker->second.load + cost >= share.load) continue;
      taker->second.load += cost;
      share.load -= cost;
      moves[block] = taker->first;
    }
  }
  return busiest(shares) * tolerance < busiest_before ? with_moves(placement, moves, epoch)
                                                      : placement;
}

}  // namespace bw
