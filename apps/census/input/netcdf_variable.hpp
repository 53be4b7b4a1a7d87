#pragma once

#include "census/input/classic_header.hpp"
#include "census/input/netcdf_axes.hpp"

namespace census {

// How u or v lies in one file.
struct Storage {
  enum class Kind {
    plain,    // unfiltered and at known offsets, so that it can be mapped
    chunked,  // in chunks that ChunkReader decodes by itself
    opaque,   // only the NetCDF library can read it
  };

  Kind kind = Kind::opaque;
  int variable = 0;
  bw::Coords chunk{1, 1, 1, 1};  // its shape; a contiguous variable is one chunk

  // If plain, in bytes: where each chunk starts, in C order, and the step along each axis in one.
  std::vector<std::int64_t> offsets;
  bw::Coords strides{0, 0, 0, 0};

  // If chunked.
  bool shuffled = false;
  bool deflated = false;
};

struct Variable {
  std::string name;
  Storage storage;
  Encoding encoding;
};

// Throws bw::BadInput, listing the variables that there are.
int find_variable(const NetcdfFile& file, const std::string& name);

Variable inspect_variable(const NetcdfFile& file, const std::optional<ClassicHeader>& classic,
                          const std::string& name, const FileAxes& axes);

}  // namespace census
