#pragma once

#include "io/file_index.hpp"
#include "io/stored_array.hpp"

namespace bw::io {

// `position` counts chunks, not shards. `array` identifies the variable. Throws BadInput.
ChunkLocation locate_zarr_chunk(const std::string& directory, const ZarrChunks& chunks,
                                const Coords& position, std::uint64_t array);

}  // namespace bw::io
