#pragma once

// A draft that is written once, roughly from its start to its end, and is read back before it is
// published. Where it can be proved that nobody else has written to the file, the reading follows
// the writing, and the job does not wait for it at the end. See journal/one-writers-core.md.

#include "io/output/direct_file.hpp"

namespace bw::io {

class GrowingDraft {
 public:
  // Creates the file. The page cache holds about `max_cached_bytes` of it, which may be 0.
  GrowingDraft(const Destination& destination, fs::path path, std::uint64_t max_cached_bytes);

  // Threads may call it at once, for ranges that do not overlap. `text` should come from
  // align_for_direct.
  void write(std::uint64_t offset, std::string_view text, const Checksum& checksum);

  // Syncs the file, and throws JobFailed unless it has just what was written, without a gap.
  CheckedFile finish(std::uint64_t size);

 private:
  void read_behind(std::uint64_t offset, std::uint64_t end);

  const Destination& destination_;
  const fs::path path_;
  const std::uint64_t max_cached_bytes_;
  const OpenFile file_;
  const DirectFile direct_{file_};
  DraftWatch watch_;

  std::mutex mutex_;  // guards the rest
  bool reads_behind_;
  std::uint64_t whole_bytes_ = 0;                  // that are written, up to the first gap
  std::map<std::uint64_t, std::uint64_t> beyond_;  // the ends of later writes, by their offsets
  std::uint64_t claimed_bytes_ = 0;                // that threads have begun to read back
  Checksum found_;                                 // by them, up to the first gap
  std::map<std::uint64_t, Checksum> found_beyond_;
};

}  // namespace bw::io
