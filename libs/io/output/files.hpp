#pragma once

// The file calls that writers need. Each throws JobFailed with the name of the output.

#include <map>
#include <mutex>

#include "base/fd.hpp"
#include "io/output/destination.hpp"

namespace bw::io {

class OpenFile {
 public:
  OpenFile(const Destination& destination, const fs::path& path, int flags);  // those of open(2)

  int fd() const { return fd_.get(); }
  std::uint64_t size() const;

  // Writes the data and starts its writeback, so that little is left for sync(). Threads may call
  // it at once.
  void write(std::uint64_t offset, std::string_view data) const;
  // Waits until the disk is not far behind `offset`, so that the last sync is short, and a writer
  // that counts progress is really getting somewhere.
  // What the disk has leaves the page cache, so that the same pages are used again. On a virtual
  // machine, fresh ones took longer than everything else that a writer does.
  void keep_disk_near(std::uint64_t offset, std::uint64_t max_unwritten_bytes = 256 << 20) const;
  void sync() const;

 private:
  const Destination& destination_;
  Fd fd_;
};

// Notices that a draft is not what its writer wrote. It reads back what it has been told to expect.
// For the rest, it sees a file that is put in the draft's place, and a process of this machine that
// closes the draft after writing: the writer keeps it open, so that is somebody else.
class DraftWatch {
 public:
  DraftWatch(const Destination& destination, fs::path draft);

  void expect(std::uint64_t offset, std::string_view data);  // threads may call it at once

  void expect(std::uint64_t offset, const Checksum& checksum);
  // Takes what lies between the expected ranges as it now is. Fails if any of those overlap.
  void accept_the_rest(std::uint64_t size);
  // Call it before the writer closes any descriptor of its own. `file` is one of them.
  void check(const OpenFile& file) const;
  // The same, for a file of `size` bytes, each of which has been expected once. `read_before` is of
  // its first bytes, as they were read back earlier. Those are read again unless the next holds.
  CheckedFile check_whole(const OpenFile& file, std::uint64_t size,
                          Checksum read_before = {}) const;
  // Whether a check from now on fails if anybody else has opened the draft to write before now.
  bool would_see_any_writer(const OpenFile& file) const;
  [[noreturn]] void fail() const;

 private:
  void check_for_other_writers(const OpenFile& file) const;

  const Destination& destination_;
  const fs::path draft_;
  const Fd events_;
  const bool is_watched_;
  std::mutex mutex_;
  std::map<std::uint64_t, Checksum> extents_;  // by their offsets; guarded by `mutex_`
};

void sync_directory(const Destination& destination, const fs::path& dir);

// Up to `size` bytes; fewer if the file ends, and none if it is missing.
Bytes read_range(const Destination& destination, const fs::path& file, std::uint64_t offset,
                 std::uint64_t size);

// These never throw. The first gives nothing on failure, and then errno says why.
std::optional<Bytes> read_from(const Fd& file, std::uint64_t offset, std::uint64_t size);
std::vector<std::string> names_in(const fs::path& dir, std::error_code& error);
std::vector<std::string> names_in(const fs::path& dir);
bool is_same_file(const fs::path& one, const fs::path& other);           // follows no link
void remove_tree(const Destination& destination, const fs::path& path);  // follows no link

// Gives a file or folder that name, unless it is taken. A file may keep its old name as well. On
// failure errno says why.
bool take_vacant_name(const fs::path& file, const fs::path& name);

}  // namespace bw::io
