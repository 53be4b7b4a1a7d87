#pragma once

#include <chrono>
#include <cstdint>
#include <vector>

#include "layout/placement.hpp"

namespace bw {

// The group size at each level of a merge. The product is at least the block count: any excess
// stands for absent blocks at the end of the order. One block has no levels.
using Schedule = std::vector<std::uint32_t>;

// Throws BadInput, suggesting another, unless a schedule that a user gave multiplies to the count.
void check_schedule(const Schedule& schedule, std::uint32_t block_count);

// What the first worker to reach a merge saw of its values.
struct MergeSample {
  std::uint64_t value_bytes = 0;  // of one block, on average
  float growth = 1;  // the size of two values combined over that of one: 1 for a sum, 2 for a list
  std::chrono::nanoseconds combine_time{};  // for two values
};

// A power-of-two schedule. `order` is the merge order, or empty for C order.
Schedule choose_schedule(const MergeSample& sample, const Placement& placement,
                         std::span<const BlockId> order);

}  // namespace bw
