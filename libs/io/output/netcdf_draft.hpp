#pragma once

#include "io/output/array_draft.hpp"

namespace bw::io {

// Throws BadInput unless a NetCDF file can be written at `path`.
void check_netcdf_writable(const std::string& path);

std::unique_ptr<ArrayDraft> open_netcdf_draft(const Destination& destination,
                                              DatasetDescription description);

}  // namespace bw::io
