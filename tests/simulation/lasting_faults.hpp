#pragma once

// Fleets that turn over, and a lasting place that fails.

#include "scenario.hpp"

namespace bw::sim {

// Every machine goes at once, and others come. Undoing it wakes or boots the old ones.
Action turnover(World& world, Machine& victim);
// The same, but the old machines only stall, and so can wake with all that they knew.
Action stalled_turnover(World& world, Machine& victim);

Action lasting_down(World& world, Machine& victim);
Action lasting_flaky(World& world, Machine& victim);
Action lasting_hung(World& world, Machine& victim);
Action lasting_out_of_reach(World& world, Machine& victim);
// The place is not mounted on the victim; or on the victim and some others, spares included.
Action lasting_unmounted(World& world, Machine& victim);
Action lasting_unmounted_on_many(World& world, Machine& victim);
Action lasting_rot(World& world, Machine& victim);

// Gives a drawn scenario a lasting place or shared stores, spare machines, and some of those
// faults.
Scenario with_lasting_copy(Scenario scenario);

}  // namespace bw::sim
