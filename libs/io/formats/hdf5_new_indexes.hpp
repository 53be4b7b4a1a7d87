#pragma once

#include "io/file_index.hpp"
#include "io/stored_array.hpp"

namespace bw::io {

// As locate_hdf5_chunk, for the five kinds of index that came with HDF5 1.10.
ChunkLocation locate_hdf5_chunk(std::shared_ptr<const InputFile> file, const Hdf5NewIndex& index,
                                const Coords& position, std::uint64_t array);

}  // namespace bw::io
