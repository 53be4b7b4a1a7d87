#pragma once

// A server may carry out a copy long after its sender has given up, and by then a later store may
// have that key. So a Zarr store is "settled" only if every copy to its keys has had a definite
// answer. Any other is replaced only where the server honours a condition on the target of a copy.
//
// A writer puts a marker beside the store before its first copy, and removes it after its last
// answer. The marker of a writer that died, or that missed an answer, stays. See journal/seals.md.

#include "io/output/bucket.hpp"

namespace bw::io {

void mark_as_unsettled(const Destination& destination, const std::string& attempt_name);

// Call it once the attempt sends no more copies. It removes the attempt's marker if they all had a
// definite answer. If they were all conditional, and the server honours that, it removes all
// markers.
struct Copies {
  bool were_answered;
  bool were_conditional;
};
void settle(const Destination& destination, const std::string& attempt_name, Copies copies);

// Says why this job must not write the store, and the remedy; or nothing. Its own earlier attempts
// are no obstacle, since they have copied the same chunks.
std::string objection_to_unsettled(const Destination& destination);

}  // namespace bw::io
