#pragma once

#include "io/file_index.hpp"
#include "io/stored_array.hpp"

namespace bw::io {

// For a file that was not found. A link on its way that leads nowhere, as into an archive that is
// not mounted, stands for something that was written. Throws BadInput.
void refuse_dangling_links(const std::string& directory, std::string key);

// The name, beneath its array's directory, of the file at this position in the grid of files.
std::string zarr_key(const ZarrChunks& chunks, const Coords& position);

// Those of all its files, in rising order. If there are more than `most`, they are spread evenly.
std::vector<std::string> zarr_keys(const Storage& storage, std::int64_t most);

// `position` counts chunks, not shards. `array` identifies the variable. Throws BadInput.
ChunkLocation locate_zarr_chunk(const Storage& storage, const Coords& position, std::uint64_t array,
                                std::uint64_t opening);

}  // namespace bw::io
