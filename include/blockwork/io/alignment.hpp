#pragma once

// Whether the cells of two variables can be matched by their positions.

#include <blockwork/io/variable.hpp>

namespace bw {

// Throws BadInput if a dimension is another axis in each, or if its coordinate rises in one and
// falls, over some of the same range, in the other. Coordinates that only differ may be meant, as
// those of a staggered grid or a later day are.
void check_same_order(const Variable& a, const Variable& b);

}  // namespace bw
