#pragma once

// How many blocks each machine is given. One rule decides it: a machine's capacity is its speed,
// less the load of its roles. See journal/roles-count-as-work.md.

#include "protocol/coordinator/cluster_snapshot.hpp"

namespace bw {

// For the machines that have been timed: how many times as long as the usual one they take.
using Slowness = std::map<MachineId, double>;

// What the record does not say of the machines.
struct Burdens {
  Slowness slowness{};
  std::vector<MachineId> output_replicas{};
};

// The machines of `view` that may get blocks, which are those in the best standing that any has. A
// notice counts most against a machine, then a failing disk, and then its Standing::demerits.
std::vector<Capacity> capacities(const ClusterSnapshot& cluster, const View& view,
                                 const Health& health, const Burdens& burdens);

// A member's capacity if it had no roles.
Capacity measured_capacity(const View& view, MachineId machine, const Slowness& slowness);

// Where coordinating takes a whole machine, the one that would take over is kept without blocks
// too.
std::optional<MachineId> find_standby(const View& view, const Health& health);

// The time that a round takes as the blocks are placed, and as they would be on the `wanted`
// machines; see time_for().
struct Comparison {
  double present = 0;
  double anew = 0;
};
Comparison compare_with_new_placement(const ClusterSnapshot& cluster,
                                      std::span<const Capacity> wanted, const Slowness& slowness);

// Places every block anew. The machines get unequal shares only if that makes the job shorter.
Placement place_all(const detail::Plan& plan, std::span<const Capacity> machines, Epoch epoch);

}  // namespace bw
