#pragma once

// The NetCDF and HDF5 libraries can be overrun by a hostile file, so they are given each file in a
// process of its own that has next to no rights (confine.hpp). Nothing that it says is taken on
// trust.

#include "io/file_index.hpp"

namespace bw::io {

// `inspect` runs in that process, whose reads of `file` are made for it by this one. The caller
// must have no other threads. Throws BadInput.
FileIndex inspect_confined(const InputFile& file, FileIndex (*inspect)(const InputFile&));

}  // namespace bw::io
