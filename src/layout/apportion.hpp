#pragma once

// Shares out groups of blocks (PlacementHints::group) among machines of unequal capacity. Cutting a
// group is dear, so each machine takes as many whole groups as it can finish in time. The groups
// that are left over are shed in pieces, on the machines that have most time to spare.

#include "layout/placement.hpp"

namespace bw {

struct Portion {
  std::uint32_t groups = 0;
  std::uint32_t blocks = 0;  // of the groups that are left over
};

// One for each machine, such that the last of them finishes as early as it can.
std::vector<Portion> apportion(std::uint32_t groups, std::uint32_t group_blocks,
                               std::span<const Capacity> machines);

// What it costs a machine, beside the work itself, to hold `part` of a group and not the whole.
double cost_of_cutting(double part, double whole);

}  // namespace bw
