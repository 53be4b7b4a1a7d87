#pragma once

// The file calls that writers need. Each throws JobFailed with the name of the output.

#include "base/fd.hpp"
#include "io/output/destination.hpp"

namespace bw::io {

class OpenFile {
 public:
  OpenFile(const Destination& destination, const fs::path& path, int flags);  // those of open(2)
  OpenFile(const Destination& destination, Fd fd);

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

 protected:
  const Destination& destination_;

 private:
  Fd fd_;
};

// The file of a draft, which nobody else can change while it is being written: it has no name until
// it is finished. Where the file system cannot do that, as NFS cannot, it is read-only instead.
class DraftFile : public OpenFile {
 public:
  DraftFile(const Destination& destination, fs::path name);

  // The writer may open the file again by this path, until it calls protect().
  const fs::path& path() const { return path_; }
  void protect() const;

  // Syncs the file, and gives it its name and its usual mode.
  void finish() const;

 private:
  const fs::path name_;
  fs::path path_ = name_;
  mode_t mode_ = 0;
};

void sync_directory(const Destination& destination, const fs::path& dir);

// Up to `size` bytes; fewer if the file ends, and none if it is missing.
Bytes read_range(const Destination& destination, const fs::path& file, std::uint64_t offset,
                 std::uint64_t size);

// These never throw. The first gives nothing on failure, and then errno says why.
std::optional<Bytes> read_from(const Fd& file, std::uint64_t offset, std::uint64_t size);
std::vector<std::string> names_in(const fs::path& dir, std::error_code& error);
std::vector<std::string> names_in(const fs::path& dir);
void remove_tree(const fs::path& path);  // follows no link

}  // namespace bw::io
