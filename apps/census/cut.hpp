#pragma once

#include <blockwork/grid.hpp>
#include <optional>

#include "census/criteria.hpp"
#include "census/input/source.hpp"

namespace census {

// Cuts the input into blocks. Without `blocks` the cut depends on the input alone, so the catalog's
// last digits never depend on the number of processes. Throws bw::BadInput.
bw::Grid cut_grid(const Source& source, const Criteria& criteria,
                  const std::optional<bw::Coords>& blocks);

}  // namespace census
