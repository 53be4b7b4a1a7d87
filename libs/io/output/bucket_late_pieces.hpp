#pragma once

// A server may store a staged piece after its job has cleaned up and ended. So an output names the
// staging area of the job that published it, and the next job that writes the output looks there.

#include "io/output/bucket.hpp"

namespace bw::io {

// For the metadata of a single file, or of a store's root.
objects::Headers::value_type header_of_area(const Destination& destination);

// Empties the area that the present output names, if all in it is newer than that output. An area
// with anything older belongs to a job that has not cleaned up, and that may still be resumed.
void remove_late_pieces(const Destination& destination) noexcept;

}  // namespace bw::io
