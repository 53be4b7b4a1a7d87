#pragma once

#include "census/input/source.hpp"

namespace census {

enum class SynthGrid : std::uint8_t {
  rectilinear,
  curvilinear,  // a C-grid around a displaced pole, named and staggered as MOM6 has it
};

// The snapshots of a synthetic source from `first` up to, but not including, `end`, as a new file
// at `path`. Throws bw::JobFailed.
void write_field(Source& source, SynthGrid grid, std::int64_t first, std::int64_t end,
                 const std::string& path);

}  // namespace census
