#pragma once

#include "io/output/array_draft.hpp"

namespace bw::io {

std::unique_ptr<ArrayDraft> open_zarr_draft(const Destination& destination,
                                            DatasetDescription description);

// Throws BadInput unless a store can be made at `path`. Only an earlier job's output is replaced.
void check_zarr_writable(const std::string& path);

}  // namespace bw::io
