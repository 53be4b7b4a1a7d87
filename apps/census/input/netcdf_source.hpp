#pragma once

#include <memory>

#include "census/input/source.hpp"

namespace census {

// The variables `names` of NetCDF files, joined along time. Checks every file, throwing
// bw::BadInput, and leaves none open.
std::unique_ptr<Source> open_netcdf(const std::vector<std::string>& paths,
                                    const Components<std::string>& names);

}  // namespace census
