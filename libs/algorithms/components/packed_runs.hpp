#pragma once

// Packs runs for a message. Tracking sends every run of a snapshot to the blocks of the next, which
// is most of a census's traffic. See journal/labelling-speed.md.

#include <blockwork/bytes.hpp>

#include "algorithms/components/runs.hpp"

namespace bw::components {

// A run takes one byte if it is much like a run of its component in the row before, and otherwise
// about four. `row_stride` is the distance between two rows, or 0 to compare no rows.
Bytes pack_runs(Runs runs, std::uint32_t row_stride = 0);
// Throws Malformed.
std::vector<LabelRun> unpack_runs(const Bytes& bytes);
// The same, into the start of `room`. That only grows, so a series of calls clears little memory.
Runs unpack_runs(const Bytes& bytes, std::vector<LabelRun>& room);

}  // namespace bw::components
