#pragma once

// What an append finds under its outputs' names. Its job changes that, and so do later appends. So
// every launch and machine of the job plans from the findings with which it came to publish.

#include <blockwork/detail/appending.hpp>
#include <blockwork/detail/plan.hpp>

#include "census/append/note.hpp"
#include "census/atlas_options.hpp"

namespace census {

using Findings = std::vector<bw::detail::EarlierOutput>;  // in the order of the paths

std::vector<std::string> paths_with_notes(const OutputPaths& paths);

Findings find_outputs(const std::vector<OutputPaths>& paths);  // throws bw::BadInput

// Its facts are the Findings to plan from. Those of `now` must have been made before this call: if
// the job had changed an output by then, it has kept its basis. `inputs` name the call's input.
bw::detail::Basis find_basis(const Findings& now, const std::vector<OutputPaths>& paths,
                             std::vector<std::string> inputs, const bw::RunOptions& options);

// Whether appends have made the output that has the note `later` from a job's own.
bool is_sequel(const Note& own, const std::string& own_edition, const std::string& later);

}  // namespace census
