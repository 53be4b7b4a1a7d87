#pragma once

// The NetCDF and HDF5 libraries can be overrun by a hostile file, so they run in processes that
// have next to no rights (confine.hpp). Nothing that those say is taken on trust. Each serves one
// file after another, until one is refused.

#include "io/file_index.hpp"

namespace bw::io {

// `inspect` runs in such a process, whose reads of `file` are made for it by this one. Any thread
// may call it. Throws BadInput.
FileIndex inspect_confined(const InputFile& file, FileIndex (*inspect)(const InputFile&));

}  // namespace bw::io
