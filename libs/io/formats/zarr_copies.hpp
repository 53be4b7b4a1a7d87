#pragma once

#include <string>

// A machine may have its own copy of a Zarr array, which the last check before the output does not
// see. A chunk that vanished from that copy would pass for the fill value, and one that was written
// again for the original. So each chunk is checked as it is found. See journal/changed-input.md.
namespace bw::io {

// Notes when anything in the array's directory last changed, for this process and those it forks.
void watch_zarr_copy(const std::string& directory);

// Throws BadInput if the chunk's file has been written or removed since then. It does nothing for
// an array that is not watched.
void check_zarr_copy(const std::string& directory, const std::string& chunk_path);

}  // namespace bw::io
