#pragma once

// The file in which a host keeps a job's dependencies (detail/plan.hpp). Its launcher and all its
// workers append to it, each entry by one write.

#include <blockwork/detail/plan.hpp>

#include "runtime/system.hpp"

namespace bw {

class DependencyFile {
 public:
  explicit DependencyFile(fs::path path) : path_(std::move(path)) {}

  // In the order of their first appearance. It passes over an entry that was cut short.
  std::vector<detail::Dependency> read() const;
  // The same, but nothing if the file is there and cannot be read.
  std::optional<std::vector<detail::Dependency>> try_to_read() const;
  std::uint64_t bytes() const;

  // A full disk must not stop the job, so what cannot be written is kept for the next call.
  void append(std::span<const detail::Dependency> dependencies);
  void sync();                                                     // if it has grown
  bool is_refused_by_disk() const { return is_refused_by_disk_; }  // the last append

  // Empties it. Each beginning has a random name, which stands in the file and on an empty one
  // beside it. A backup that is unpacked over the directory replaces the first, and leaves the
  // second.
  void begin();
  bool is_from_backup() const;  // whether it is older than its last beginning

  // The mark says that the job's result may rest on notes that the disk refused. It is an empty
  // file, for which a full disk still has room, and it stays until the next beginning.
  void mark_as_lacking() const;  // as far as it can
  bool is_marked_as_lacking() const;

 private:
  fs::path mark_of_lack() const { return path_.native() + "-lacking"; }
  std::vector<std::string> names_of_beginnings() const;

  fs::path path_;
  std::string unwritten_;
  bool is_refused_by_disk_ = false;
  std::uint64_t synced_bytes_ = 0;
};

// Says where detail::note_dependency writes in this process.
void note_dependencies_in(const fs::path& path);
// Tries again to write what this process has noted. False if the disk refuses that.
bool write_kept_dependencies();
// The same, for the job's result, which does not wait: the file is marked as lacking instead.
void write_last_dependencies();
std::uint64_t bytes_of_noted_dependencies();  // by all of the host's processes

}  // namespace bw
