#pragma once

#include <blockwork/options.hpp>

namespace tracks {

// `blockwork tracks`. Its own options are in `run_options.arguments`. Throws bw::BadInput.
int main(bw::RunOptions run_options);

}  // namespace tracks
