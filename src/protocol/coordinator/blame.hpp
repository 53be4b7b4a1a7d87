#pragma once

// Decides whether a failure is its machine's or the job's own.

#include <span>

#include "protocol/health.hpp"

namespace bw {

// Whether `incident`, which `health` includes, shows a fault of the job itself, so that it is no
// use to try another machine. `candidates` are all the machines that could be given blocks.
bool is_fault_of_job(const Incident& incident, const Health& health,
                     std::span<const std::string> candidates, bool slides = false);

}  // namespace bw
