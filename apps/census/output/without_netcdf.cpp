// Compiled in place of field.cpp and netcdf_file.cpp when BLOCKWORK_WITH_NETCDF is off.

#include <blockwork/errors.hpp>

#include "census/output/writers.hpp"

namespace census {

void write_field(Source&, SynthGrid, std::int64_t, std::int64_t, const std::string&) {
  throw bw::BadInput(
      "synth writes NetCDF 4, and this Blockwork was built without it; use census --synthetic, or "
      "build with -DBLOCKWORK_WITH_NETCDF=ON");
}

}  // namespace census
