#pragma once

// Each writes a new file at `path`, or throws bw::JobFailed.

#include "census/catalog.hpp"
#include "census/input/source.hpp"

namespace census {

void write_csv(const Catalog& catalog, const Axes& axes, const std::string& path);

// As CF point data, with a variable for each column.
void write_netcdf(const Catalog& catalog, const Axes& axes, const std::string& path);

enum class SynthGrid : std::uint8_t {
  rectilinear,
  curvilinear,  // a C-grid around a displaced pole, named and staggered as MOM6 has it
};

// The snapshots of a synthetic source from `first` up to, but not including, `end`.
void write_field(Source& source, SynthGrid grid, std::int64_t first, std::int64_t end,
                 const std::string& path);

}  // namespace census
