#pragma once

#include "census/input/source.hpp"

namespace census {

// A plain grid gives its cells as they are stored. Any other gives east and north velocities as
// floats, and has applied --zero-is-land itself.
std::unique_ptr<Source> make_file_source(ModelGrid model);

}  // namespace census
