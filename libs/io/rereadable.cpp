#include "io/rereadable.hpp"

#include "io/inspection.hpp"

namespace bw::io {

void InputList::add(const FileIndex& file, std::size_t variable) {
  if (const std::string& directory = file.storage[variable].directory; !directory.empty()) {
    directories_.insert(directory);
  } else {
    files_[file.path] = file.stamp;
  }
}

Rereadable InputList::rereadable() const {
  Rereadable input{.inspected = {files_.begin(), files_.end()},
                   .check_reads = {InputFile::check_reads}};
  if (directories_.empty()) return input;
  const std::vector<std::string> directories(directories_.begin(), directories_.end());
  const std::vector<FileStamp> stamps = shared_stamps(directories);
  for (std::size_t i = 0; i < directories.size(); ++i) {
    input.inspected.emplace_back(directories[i], stamps.at(i));
  }
  return input;
}

}  // namespace bw::io
