#pragma once

#include "layout/placement.hpp"

namespace bw {

// A block-cyclic placement for blocks of equal weight, whose cycles fit the rows and planes of the
// grid. Each worker gets many short ranges, so that any costly stretch of ids is spread over
// several workers, and yet few links leave a worker or a machine. Returns `plain`, which place()
// has made, if no such placement has about as few. See journal/placement-any-shape.md.
Placement interleave(Placement plain, std::span<const Capacity> machines,
                     std::span<const Links> exchanges);

}  // namespace bw
