#pragma once

// A file that has been restored from a backup, moved between disks or given other permissions has a
// new version (FileStamp), although it may hold what it held. A job's note of its input lets a
// resume take it for the file that the job began with.
//
// Equal contents are not enough for that, since the job may have read others meanwhile. So the note
// has a hash only of input that was seen to be unchanged after the job's machines had ended, and
// each launch drops the hashes before it starts any.

#include "launcher/job_dir.hpp"

namespace bw {

class InputNote {
 public:
  // `present` is stamps_of_input().
  InputNote(const detail::Plan& plan, const std::vector<FileStamp>& present);

  // Compares the input with that of the launch before, and takes over the stamps that the job began
  // with if it is the same. Returns the path of an input of which that cannot be told, if any.
  // A file that an earlier job `may_have_rewritten` need not have its old time, if it has its hash.
  std::string recall(const JobDir& dir, bool may_have_rewritten);

  std::vector<FileStamp> first_stamps() const;  // for the fingerprint

  // Call it before the machines start. Throws JobFailed.
  void write(const JobDir& dir, Durable durable) const;
  // Call it once all of the job's machines have ended. It reads only small input, and never throws.
  // After a signal it gives up soon, since hung storage may be why the job is being stopped.
  void add_hashes(const JobDir& dir);

 private:
  struct Entry {
    FileStamp first;
    FileStamp last;  // at the latest launch
    std::optional<std::uint64_t> contents{};
  };

  const std::string& path_of(std::size_t index) const;
  std::optional<std::uint64_t> hash_if_unchanged(
      std::size_t index, std::optional<Clock::time_point> deadline = {}) const;

  Rereadable input_;
  std::vector<Entry> entries_;
};

}  // namespace bw
