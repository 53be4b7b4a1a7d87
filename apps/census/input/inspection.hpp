#pragma once

#include "census/input/file_reader.hpp"

namespace census {

// Files joined along time.
struct Inspection {
  Axes axes;
  std::vector<InputFile> files;
};

// Reads every file's header and coordinates. Throws bw::BadInput, for the first that is at fault.
Inspection inspect_files(std::span<const std::string> paths, const Components<std::string>& names);

}  // namespace census
