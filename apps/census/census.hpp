#pragma once

// The eddy census of docs/spec/census.md. Start reading at plan.cpp.

#include <blockwork/options.hpp>
#include <string>
#include <vector>

namespace census {

// `blockwork census`. Its own options are in `options.arguments`. Throws bw::BadInput.
int main(bw::RunOptions options);

// `blockwork synth`, given the words after it. Throws bw::BadInput.
int synth_main(const std::vector<std::string>& words);

}  // namespace census
