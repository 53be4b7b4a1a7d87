#pragma once

#include "io/output/array_writer.hpp"

namespace bw::io {

// Throws BadInput, naming the output at `path`, if Blockwork was built without NetCDF.
void require_netcdf(const std::string& path);

std::unique_ptr<ArrayWriter> open_netcdf_writer(const Destination& destination,
                                                const std::string& attempt,
                                                DatasetDescription description);

}  // namespace bw::io
