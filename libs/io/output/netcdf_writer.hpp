#pragma once

#include "io/output/array_writer.hpp"

namespace bw::io {

// Throws BadInput unless a NetCDF file can be written at `path`.
void check_netcdf_writable(const std::string& path);

std::unique_ptr<ArrayWriter> open_netcdf_writer(const Destination& destination,
                                                DatasetDescription description);

}  // namespace bw::io
