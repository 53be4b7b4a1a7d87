#pragma once

// Machines that are taken away with notice.

#include "scenario.hpp"

namespace bw::sim {

// The victim and perhaps others get notice; or all do. Each returns what starts them again. A
// machine that has left the job has lost its disk.
Action give_notice(World& world, Machine& victim);
Action give_notice_to_all(World& world, Machine& victim);
Action give_notice_to_one(World& world, Machine& victim);

// A scenario of any other family, with notices added.
Scenario draw_with_notices(std::uint64_t seed);

}  // namespace bw::sim
