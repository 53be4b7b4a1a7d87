#pragma once

// Puts the variables of MITgcm's raw files on their tiles: see docs/spec/tiles.md.

#include "io/tiles/restated_file.hpp"

namespace bw::io {

// What the files do not say about their variables.
struct RawRoles {
  std::string u;  // or the height
  std::string v;  // the same as `u` for a height
  std::string x;
  std::string y;
  std::vector<std::string> others{};  // that will be read
  bool ignore_dates = false;
};

// Restates those variables, on the dimensions that xmitgcm gives them, and leaves out the rest. An
// iteration becomes a time without units, and `RC` the depth. Throws BadInput, naming the file, if
// its length contradicts the grid or its mask.
TiledFiles stack_mitgcm(const Dataset& dataset, const RawRoles& roles);

}  // namespace bw::io
