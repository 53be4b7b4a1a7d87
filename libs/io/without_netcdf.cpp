// Compiled in place of all that calls the NetCDF and HDF5 libraries when BLOCKWORK_WITH_NETCDF is
// off. Classic NetCDF files are still read, since we parse those ourselves.

#include <fmt/format.h>

#include <blockwork/errors.hpp>

#include "io/formats/formats.hpp"
#include "io/input_file.hpp"
#include "io/output/netcdf_writer.hpp"

namespace bw::io {
namespace {

[[noreturn]] void refuse_to_write(const std::string& path) {
  throw BadInput(
      fmt::format("{} cannot be written, since this Blockwork was built without NetCDF; write "
                  ".zarr or .csv, or build with -DBLOCKWORK_WITH_NETCDF=ON",
                  path));
}

}  // namespace

FileIndex inspect_netcdf4(const InputFile& file) {
  refuse(file.path(),
         "is neither Zarr nor classic NetCDF, and this Blockwork was built without NetCDF 4; "
         "convert it with nccopy -k cdf5, or build with -DBLOCKWORK_WITH_NETCDF=ON");
}

void require_netcdf(const std::string& path) { refuse_to_write(path); }

std::unique_ptr<ArrayWriter> open_netcdf_writer(const Destination& destination, const std::string&,
                                                DatasetDescription) {
  refuse_to_write(destination.path());
}

}  // namespace bw::io
