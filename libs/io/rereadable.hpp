#pragma once

#include <blockwork/input.hpp>
#include <set>

#include "io/remote/chunk_listing.hpp"

namespace bw::io {

// Collects the files on which some variables depend.
class InputList {
 public:
  void add(const FileIndex& file, std::size_t variable);
  Rereadable rereadable() const;
  // That of the first local file, or Zarr array's metadata, without asking the file system.
  FileStamp first_stamp() const { return files_.empty() ? FileStamp() : files_.begin()->second; }

 private:
  std::map<std::string, FileStamp> files_;
  std::set<std::string> directories_;  // of Zarr arrays, whose chunks no inspection has looked at
  std::map<std::string, ChunkListing::Array> remote_arrays_;
};

}  // namespace bw::io
