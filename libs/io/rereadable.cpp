#include "io/rereadable.hpp"

#include <algorithm>

#include "io/formats/zarr_copies.hpp"
#include "io/inspection.hpp"
#include "objects/url.hpp"

namespace bw::io {

void InputList::add(const FileIndex& file, std::size_t variable) {
  const std::string& directory = file.storage[variable].directory;
  const auto& metadata = file.storage[variable].metadata;
  files_.insert(metadata.begin(), metadata.end());
  if (objects::is_url(directory)) {
    remote_arrays_[directory] = {&file, &file.storage[variable]};
  } else if (!directory.empty()) {
    directories_.insert(directory);
  } else {
    files_[file.path] = file.version.stamp;
  }
}

Rereadable InputList::rereadable() const {
  Rereadable input{.inspected = {files_.begin(), files_.end()}};
  std::vector<ChunkListing::Array> arrays;
  for (const auto& [directory, array] : remote_arrays_) arrays.push_back(array);
  input = std::move(input) + ChunkListing::watch(arrays);
  if (directories_.empty()) return input;
  const std::vector<std::string> directories(directories_.begin(), directories_.end());
  // A machine with a copy of its own must list that, since an absent chunk is no error.
  const bool may_be_a_copy = InputFile::open(directories[0])->may_be_a_copy();
  if (may_be_a_copy) std::ranges::for_each(directories, watch_zarr_copy);
  const std::vector<FileStamp> stamps =
      may_be_a_copy ? FileStamp::of(directories) : shared_stamps(directories);
  for (std::size_t i = 0; i < directories.size(); ++i) {
    input.inspected.emplace_back(directories[i], stamps.at(i));
  }
  return input;
}

}  // namespace bw::io
