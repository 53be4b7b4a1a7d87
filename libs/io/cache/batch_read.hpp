#pragma once

#include <vector>

#include "io/cache/shared_chunks.hpp"

namespace bw::io {

// Reads the stored bytes of chunks that the caller has claimed for reading, and gives up those
// claims. It returns the chunks for which there was no room. See ChunkCache::read_claimed.
std::vector<Chunk> read_batch(SharedChunks& shared, std::span<const Chunk> chunks) noexcept;

}  // namespace bw::io
