#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <span>
#include <string>
#include <vector>

namespace bw {

// Tells whether a file is still as it was. That of a directory sums up all the files beneath it.
struct FileStamp {
  std::int64_t bytes = 0;
  std::int64_t modified_ns = 0;  // for a directory, a hash of its files' names and stamps
  // A size and a time can be put back, and this cannot: it is a hash of the inode and its time of
  // change. Where each machine may have a copy of its own, it is a hash of the contents.
  std::uint64_t version = 0;

  static FileStamp of_object(std::int64_t bytes, const std::string& etag);  // in a store

  // Asks about several at a time, since remote storage is slow to answer. Throws BadInput, naming
  // the first that is missing.
  static std::vector<FileStamp> of(std::span<const std::string> paths);

  friend bool operator==(const FileStamp&, const FileStamp&) = default;
};

// Declares that loading a block again gives the same state, so that the input is never copied. The
// input must not change while the job runs, or before a resume; if it does, the job fails.
struct Rereadable {
  // Every worker checks each of these once it has loaded its blocks.
  std::vector<std::string> files{};

  // A reader such as Variable lists its files here instead, and itself checks those that it reads,
  // which spares the file system most of that. They are all checked before the output is written.
  std::vector<std::pair<std::string, FileStamp>> inspected{};

  // For those of `inspected` that their reader checks by itself, which are the arrays of Zarr, what
  // throws if one has changed.
  std::map<std::string, std::function<void()>> checks{};

  // For a job with several inputs: `u.rereadable() + v.rereadable()`.
  friend Rereadable operator+(Rereadable all, const Rereadable& more) {
    all.files.insert(all.files.end(), more.files.begin(), more.files.end());
    all.inspected.insert(all.inspected.end(), more.inspected.begin(), more.inspected.end());
    all.checks.insert(more.checks.begin(), more.checks.end());
    return all;
  }
};

}  // namespace bw
