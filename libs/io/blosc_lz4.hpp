#pragma once

#include <cstddef>
#include <span>

namespace bw::io {

// Decodes the usual kind of Blosc chunk, which is Zarr's default: the bytes are shuffled, and each
// plane of each block is either compressed with LZ4 or stored. Blosc's own library copies the
// stored planes, which are most of a float's, and unshuffles more slowly.
//
// Returns false for any other kind, for a damaged chunk, and for one that does not fill `out`
// exactly. `out` may then hold anything.
bool try_decode_blosc_lz4(std::span<const std::byte> in, std::span<std::byte> out);

}  // namespace bw::io
