#pragma once

#include "io/output/array_writer.hpp"

namespace bw::io {

std::unique_ptr<ArrayWriter> open_zarr_writer(const Destination& destination,
                                              const std::string& attempt,
                                              DatasetDescription description);

}  // namespace bw::io
