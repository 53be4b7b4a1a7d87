#pragma once

// Each of these reads the header of a file of one format. They throw BadInput if it is damaged. A
// variable that cannot be read is listed all the same, with the reason in its Storage.

#include "io/file_index.hpp"

namespace bw::io {

// Classic, 64-bit offset or CDF-5.
FileIndex inspect_netcdf_classic(const InputFile& file);
// How much of such a file precedes the cells of its fields, which is its header and mostly its
// coordinates. Nothing if the file is not laid out like a classic one. It bears only on speed.
std::optional<std::int64_t> classic_header_bytes(const FileIndex& file);

// Uses the NetCDF and HDF5 libraries, which allow no threads and may crash on a damaged file.
FileIndex inspect_netcdf4(const InputFile& file);

// A directory that holds a group or one array, of version 2 or 3. Nothing if it holds neither.
std::optional<FileIndex> inspect_zarr(const std::string& path);

// The type that NetCDF gives this number.
DataType netcdf_type(std::uint64_t number);

// For an array that `is_consolidated`. Throws BadInput if its own documents say something else.
void check_consolidated(const FileIndex& store, std::size_t variable);

}  // namespace bw::io
