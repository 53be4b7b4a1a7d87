#pragma once

#include "io/output/destination.hpp"

namespace bw::io {

// The one rule for every output: a job replaces only what a job wrote, and never its own input.
// Returns why what now has the output's name must stay, and the remedy; or nothing. It is asked
// before the job starts, and again just before the output takes its name.
std::string objection_to_replacing(const Destination& destination);

// A Zarr store's mark ends in this, so that a store to which the user has added is kept.
std::string mark_of_variables(std::vector<std::string> names);

}  // namespace bw::io
