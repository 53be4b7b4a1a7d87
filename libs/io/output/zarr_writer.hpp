#pragma once

#include "io/output/array_writer.hpp"

namespace bw::io {

std::unique_ptr<ArrayWriter> open_zarr_writer(const Destination& destination,
                                              DatasetDescription description);

// Throws BadInput unless a store can be made at `path`. Only an earlier job's output is replaced.
void check_zarr_writable(const std::string& path);

}  // namespace bw::io
