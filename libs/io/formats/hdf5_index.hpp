#pragma once

// Finds chunks in an HDF5 file by reading its structures, as the "HDF5 File Format Specification"
// has them. The library's own call for this visits every chunk to find one, cannot be used from
// threads, and would have every worker open the file again. Addresses must have eight bytes.

#include <optional>

#include "io/file_index.hpp"
#include "io/stored_array.hpp"

namespace bw::io {

inline constexpr std::uint64_t hdf5_no_address = UINT64_MAX;

// The root of the B-tree of the dataset whose object header has this address: hdf5_no_address if no
// chunk was written, and nothing if its chunks are indexed in another way. Throws BadInput.
std::optional<std::uint64_t> find_btree_root(const InputFile& file, std::int64_t base,
                                             std::uint64_t header);

// `position` counts chunks. `array` identifies the variable. Throws BadInput.
ChunkLocation locate_hdf5_chunk(std::shared_ptr<const InputFile> file, const Hdf5BTree& tree,
                                const Coords& chunk_shape, const Coords& position,
                                std::uint64_t array);

}  // namespace bw::io
