#pragma once

#include <blockwork/fold.hpp>
#include <blockwork/grids/curvilinear.hpp>

namespace bw::grids {

// Looks for a fold in the last rows of a grid that goes around the globe, as docs/spec/grids.md
// says. `positions_of` gives those of a box of its cells, in C order.
std::optional<Fold> find_fold(std::int64_t rows, std::int64_t columns,
                              const std::function<std::vector<Position>(const Box&)>& positions_of);

// Whether the grid has even a part of a fold, after its last row or before its first.
bool has_any_fold(std::int64_t rows, std::int64_t columns,
                  const std::function<std::vector<Position>(const Box&)>& positions_of);

}  // namespace bw::grids
