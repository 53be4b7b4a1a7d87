#pragma once

#include "census/input/source.hpp"
#include "census/output/python.hpp"

namespace census {

// Returns a PNG of the last snapshot: its coasts, the speed of its first level, its eddies,
// and the latest tracks. It reads these from the finished file `catalog`. Throws bw::JobFailed.
std::string draw_map(const Python& python, const std::string& catalog, Source& source,
                     bool zero_is_land, const std::string& comment);

}  // namespace census
