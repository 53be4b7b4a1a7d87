#pragma once

// Finds chunks in an HDF5 file by reading its structures, as the "HDF5 File Format Specification"
// has them. The library's own call for this visits every chunk to find one, cannot be used from
// threads, and would have every worker open the file again. Addresses must have eight bytes.

#include <map>
#include <variant>

#include "io/file_index.hpp"
#include "io/formats/hdf5_fields.hpp"
#include "io/stored_array.hpp"

namespace bw::io {

using Hdf5Index = std::variant<std::monostate, Hdf5BTree, Hdf5NewIndex>;

// The index of the dataset whose object header has this address, or the first alternative if it is
// of a kind that we do not know. The caller must fill in `max_children` or `strides`, which the
// header's layout message does not tell. Throws BadInput.
Hdf5Index find_hdf5_index(const InputFile& file, std::int64_t base, std::uint64_t header);

// `position` counts chunks. `array` identifies the variable. Throws BadInput.
ChunkLocation locate_hdf5_chunk(std::shared_ptr<const InputFile> file, const Hdf5BTree& tree,
                                const Coords& chunk_shape, const Coords& position,
                                std::uint64_t array);

// All chunks of the tree, by their first cells. It uses no cache. Throws BadInput.
using Hdf5Chunks = std::map<std::array<std::uint64_t, max_axes>, ChunkLocation>;
Hdf5Chunks list_hdf5_chunks(const InputFile& file, const Hdf5BTree& tree,
                            const Coords& chunk_shape);

}  // namespace bw::io
