#pragma once

#include <span>

#include "world/world.hpp"

namespace bw::sim {

// One kind of thing that can go wrong.
struct FaultKind {
  std::string_view name;
  std::uint32_t weight;  // 0 for one that is drawn apart from the rest
  bool may_last;         // a job can be expected to finish, or to pause, while it lasts
  Action (*inflict)(World& world, Machine& victim);  // returns what undoes it
};

std::span<const FaultKind> all_fault_kinds();

}  // namespace bw::sim
