#pragma once

// Detects that a member's disk has been rolled back to an older state. etcd cannot tell that by
// itself, and would vote as if it had forgotten nothing.

#include "storage/file.hpp"

namespace bw::storage {

// The file's inode and time of birth. It differs for any copy of the file, even one put under the
// same name. Empty if there is no file.
std::string identity_of(const Path& path);

// The term and the index of the last entry in a member's log, by which Raft compares logs.
std::pair<std::uint64_t, std::uint64_t> end_of_log(const Path& data_dir);

// Watches the write-ahead log in a member's data directory.
class WalCheck {
 public:
  // Notes how far the log has been written. It is cheap, and is called while the member runs.
  void observe(const Path& data_dir);

  // Whether the log is the very file that was observed, and so is neither missing nor a copy.
  bool is_same_log(const Path& data_dir) const;

  // Whether it is the same log, and still holds all that was observed.
  bool is_intact(const Path& data_dir) const;

  // This is the only member that may be saved across a loss of power. The others may describe
  // writes that were never synced.
  std::string file_identity;

 private:
  std::string segment_;
  std::uint64_t last_frame_ = 0;
};

}  // namespace bw::storage
