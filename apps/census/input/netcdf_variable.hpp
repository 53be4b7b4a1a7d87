#pragma once

#include "census/input/classic_header.hpp"
#include "census/input/netcdf_file.hpp"
#include "census/input/source.hpp"

namespace census {

// How u or v lies in one file.
struct Storage {
  enum class Kind {
    plain,    // in C order at a known offset, so that it can be mapped
    chunked,  // in chunks that ChunkReader decodes by itself
    opaque,   // only the NetCDF library can read it
  };

  Kind kind = Kind::opaque;
  int variable = 0;

  // If plain, in bytes: where it starts, and the step along each axis.
  std::int64_t offset = 0;
  bw::Coords strides{0, 0, 0, 0};

  // Otherwise, the shape of what is read at once.
  bw::Coords grain{1, 1, 1, 1};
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
                          const std::string& name, const std::vector<Axis>& stored);

}  // namespace census
