#pragma once

// How a later job knows that a job wrote an output in a file system, and that nobody has changed
// it.
//
// The seal is the output's modification time. Its digits below the millisecond are a checksum of
// the rest of the time and of the file's size. Whoever writes to the file gives it another time,
// and a file that is derived from it has its own, whereas `mv` and `cp -p` keep the seal. So no
// format needs a place for it, and nothing is read to make or to check it.
//
// In a Zarr store each zarr.json is sealed, and its checksum also covers the names, sizes and times
// of the other files of its group or array.
//
// Some file systems, such as Lustre, keep only whole seconds. There the checksum goes into a list
// in the user's home instead.

#include "io/output/destination.hpp"

namespace bw::io {

// Seals a finished file or store, and syncs what it changes.
void seal(const Destination& destination, const fs::path& output);

bool is_sealed(const Destination& destination, const fs::path& output, Depth depth);

}  // namespace bw::io
