#pragma once

#include <unordered_map>

#include "io/file_index.hpp"

namespace bw::io {

// Reads the header and the 1-D coordinates of a file of any format, in this process. Throws
// BadInput.
FileIndex inspect_file(const std::string& path);

// The same for each of these, in several child processes. Throws for the first that is at fault.
std::vector<FileIndex> inspect_files(std::span<const std::string> paths);

// Thousands of files mostly have the same coordinates, of which this keeps one copy.
class CoordinatePool {
 public:
  void share(FileIndex& index);

 private:
  std::unordered_map<std::string_view, Bytes> known_;
};

}  // namespace bw::io
