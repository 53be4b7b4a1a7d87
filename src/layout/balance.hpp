#pragma once

#include "layout/placement.hpp"

namespace bw {

// Moves blocks off the workers whose `costs` (one for each block, as timed where it is) are well
// above the mean, as few as will do. The result is `placement` itself if no move lightens the
// busiest worker.
Placement balance(const Placement& placement, std::span<const float> costs,
                  std::span<const Capacity> machines, Epoch epoch);

}  // namespace bw
