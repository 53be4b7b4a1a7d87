#pragma once

// A resume writes a job's output again if the program has removed or renamed it, or if `finish` has
// added to it. A later job that had read it then finds a file with another time and inode. It is
// the same input if the whole output has the same bytes, so such input is hashed whatever its size.
// If only attributes differ, such as a `history` with the time, the later job may have used them,
// so that takes the user's word.

#include <blockwork/detail/earlier_outputs.hpp>
#include <optional>

#include "job/job_dir.hpp"

namespace bw {

struct OutputContents {
  std::uint64_t bytes = 0;
  std::optional<detail::OutputHashes> parts{};
};

// For a refusal. The two have the same cells.
std::string describe_rewriting(const std::string& path, const detail::OutputHashes& then,
                               const detail::OutputHashes& now);

// The output of an earlier job of this program that a job has as input.
struct EarlierOutput {
  std::string path;         // a file or a whole store, under the name that it has by now
  std::string array;        // of the store, if the input is only that
  FileStamp stamp;          // at the latest launch
  bool is_amended = false;  // by the program, since it was published
  // Of an output that still had that stamp after the job's machines had ended.
  std::optional<OutputContents> contents{};
  // From before they started. The job may have read others since.
  std::optional<OutputContents> contents_at_start{};

  bool has_its_stamp() const;
  std::optional<OutputContents> hash_if_unchanged() const;  // nothing, too, if it cannot be read
};

struct OutputInode {
  std::uint64_t number = 0;
  std::optional<std::int64_t> modified_ns;  // unless `finish` has added to it
};
using OutputInodes = std::vector<std::optional<OutputInode>>;  // nothing for one that is not there

OutputInodes inodes_of(const std::vector<std::shared_ptr<Output>>& outputs);

// Call it once a job has been delivered. Returns their numbers, or 0 for one that is not there, nor
// in `at_writer`. That is for a machine which comes here after another has renamed an output.
std::vector<int> remember_outputs(const std::vector<std::shared_ptr<Output>>& outputs,
                                  const OutputInodes& at_writer = {});

// For each of the input's files, and then each of those inspected, whose stamps are `present`.
std::vector<std::optional<EarlierOutput>> find_earlier_outputs(
    const Rereadable& input, const std::vector<FileStamp>& present);

}  // namespace bw
