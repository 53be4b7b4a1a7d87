#pragma once

// Counts the links that a placement sends between workers and between machines.

#include "layout/placement.hpp"

namespace bw {

using Owners = std::vector<WorkerId>;  // by block id

Owners owners_of(const Placement& placement);

// Summed over all the exchanges. From 131,072 blocks on, it is estimated from a sample of them.
struct LinkCount {
  double all = 0;
  double between_workers = 0;  // including those between machines
  double between_machines = 0;
};

LinkCount count_links(const Owners& owners, std::span<const Links> exchanges);

}  // namespace bw
