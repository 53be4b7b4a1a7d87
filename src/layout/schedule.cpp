#include "layout/schedule.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <bit>

namespace bw {
namespace {

// Groups near 8, which was best for most value sizes, that multiply to exactly `block_count`.
Schedule factor(std::uint32_t block_count) {
  Schedule schedule;
  for (std::uint32_t rest = block_count; rest > 1; rest /= schedule.back()) {
    std::uint32_t size = std::min(rest, 8U);
    while (size > 1 && rest % size != 0) --size;
    if (size == 1) {
      for (size = 9; rest % size != 0;) ++size;
    }
    schedule.push_back(size);
  }
  if (schedule.empty()) schedule.push_back(1);
  return schedule;
}

// The largest group size, a power of two, at which nearly all values stay inside their worker.
std::uint32_t local_group_size(const Placement& placement, std::span<const BlockId> order) {
  std::vector<WorkerId> workers;
  for (std::uint32_t rank = 0; rank < placement.block_count(); ++rank) {
    workers.push_back(placement.find(order.empty() ? BlockId(rank) : order[rank]).worker);
  }
  std::uint32_t size = 1;
  for (; size < workers.size(); size *= 2) {
    std::size_t sent = 0;
    for (std::size_t rank = 0; rank < workers.size(); ++rank) {
      if (workers[rank] != workers[rank & ~std::size_t{2 * size - 1}]) ++sent;
    }
    if (sent * 4 > workers.size()) break;
  }
  return size;
}

// How many doublings one level should cover, once values leave their workers.
int doublings_per_level(const MergeSample& sample) {
  // All of a growing value reaches the last receiver anyway, so each further level only copies it.
  if (sample.growth > 1.5F) return 32;
  return sample.value_bytes < (1 << 20) ? 3 : 2;
}

}  // namespace

void check_schedule(const Schedule& schedule, std::uint32_t block_count) {
  if (schedule.empty()) return;
  double product = 1;  // exact wherever it could equal the count, and cannot wrap
  for (const std::uint32_t size : schedule) product *= size;
  if (product == block_count) return;
  throw BadInput(fmt::format(
      "--schedule {} multiplies to {:.0f}, but there are {} blocks: try {} or auto",
      fmt::join(schedule, ","), product, block_count, fmt::join(factor(block_count), ",")));
}

Schedule choose_schedule(const MergeSample& sample, const Placement& placement,
                         std::span<const BlockId> order) {
  Schedule schedule;
  const std::uint32_t local = local_group_size(placement, order);
  if (local > 1) schedule.push_back(local);

  int doublings = std::countr_zero(std::bit_ceil(placement.block_count()) / local);
  const int most = doublings_per_level(sample);
  for (int levels = (doublings + most - 1) / most; levels > 0; --levels) {
    const int share = (doublings + levels - 1) / levels;
    schedule.push_back(1U << share);
    doublings -= share;
  }
  return schedule;
}

}  // namespace bw
