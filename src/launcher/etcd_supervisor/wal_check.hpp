#pragma once

// etcd cannot tell that its disk has gone back in time, and would vote as if it had not.

#include "storage/file.hpp"

namespace bw::storage {

// The file's inode and time of birth. It differs for any copy of the file, even one put under the
// same name. Empty if there is no file.
std::string identity_of(const Path& path);

// Watches the write-ahead log in a member's data directory.
class WalCheck {
 public:
  // Notes how far the log has come. Cheap, and meant for while the member runs.
  void observe(const Path& data_dir);

  // The log is not missing, and is not a copy.
  bool is_same_log(const Path& data_dir) const;

  // It also still holds all that was observed.
  bool is_intact(const Path& data_dir) const;

  // Only this may be kept across a loss of power: the rest may describe what was never synced.
  std::string file_identity;

 private:
  std::string segment_;
  std::uint64_t last_frame_ = 0;
};

}  // namespace bw::storage
