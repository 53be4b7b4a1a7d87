#pragma once

// The NetCDF library crashes if HDF5 fails to close a file for it. So its caller holds the file,
// straight after nc_create, and HDF5 closes it only for close_netcdf. Blockwork::io provides both,
// if it was built with NetCDF.

#include <cstdint>

namespace bw::io {

std::int64_t hold_newest_hdf5_file();
int close_netcdf(int file, std::int64_t held);  // returns NetCDF's status

}  // namespace bw::io
