#pragma once

#include "io/output/destination.hpp"

namespace bw::io {

// The one rule for every output: a job replaces only what a job wrote and nobody has changed, and
// never its own input. Returns why what now has the output's name must stay, and the remedy; or
// nothing. It is asked before the job starts, and in full just before the output takes its name.
std::string objection_to_replacing(const Destination& destination, Depth depth);

}  // namespace bw::io
