#pragma once

// A resume writes a job's output again if the program has removed or renamed it, or if `finish` has
// added to it. A later job that had read it then finds a file with another time and inode. It is
// the same input if the whole output has the same bytes, so such input is hashed whatever its size.

#include <optional>

#include "launcher/job_dir.hpp"

namespace bw {

// The output of an earlier job of this program, on local machines, that a job has as input.
struct EarlierOutput {
  std::string path;   // a file or a whole store, under the name that it has by now
  std::string array;  // of the store, if the input is only that
  FileStamp stamp;    // at the latest launch
  // Of an output that still had that stamp after the job's machines had ended.
  std::optional<std::uint64_t> contents{};

  bool has_its_stamp() const;
  std::optional<std::uint64_t> hash_if_unchanged() const;  // nothing, too, if it cannot be read
};

// Call it once a job has been delivered.
void remember_outputs(const detail::Plan& plan);

// For each of the input's files, and then each of those inspected, whose stamps are `present`.
std::vector<std::optional<EarlierOutput>> find_earlier_outputs(
    const Rereadable& input, const std::vector<FileStamp>& present);

}  // namespace bw
