#pragma once

#include <blockwork/detail/earlier_outputs.hpp>
#include <blockwork/detail/file_stamps.hpp>

namespace bw {

// Of the Zarr store at `path`. The versions in `hashed` are hashes of its files' contents. Throws
// BadInput.
detail::OutputHashes hash_zarr(const std::string& path, const detail::Listing& hashed);

}  // namespace bw
