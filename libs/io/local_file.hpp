#pragma once

#include <sys/stat.h>
#include <sys/uio.h>

#include <blockwork/detail/file_stamps.hpp>

#include "base/fd.hpp"
#include "io/input_file.hpp"

namespace bw::io {

// A file or a directory in a file system, be that on this machine's disk or shared.
class LocalFile final : public InputFile, public std::enable_shared_from_this<LocalFile> {
 public:
  // See InputFile.
  static std::shared_ptr<const LocalFile> open_if_present(const std::string& path);
  static std::shared_ptr<const LocalFile> open_cached(const std::string& path, FileStamp stamp,
                                                      std::uint64_t opening);
  static std::shared_ptr<const LocalFile> open_and_cache(const std::string& path);
  // Whether this process has opened files, and none of them on a shared file system.
  static bool are_all_on_own_disks();
  static bool has_opened_any();

  struct Opened {
    Fd fd;
    struct stat status {};
    detail::FileSystem file_system;
    bool may_be_a_copy = false;
  };
  LocalFile(const std::string& path, Opened opened);

  bool is_directory() const override { return is_directory_; }
  bool is_on_shared_file_system() const override { return file_system_.is_shared; }
  bool may_be_a_copy() const override { return may_be_a_copy_; }
  bool is_cached(std::int64_t offset) const override;
  void will_read(std::int64_t offset, std::int64_t bytes) const override;
  void check_unchanged() const override;
  void check_not_being_written() const override;

  // For FileMapping. The second is safe in a signal handler.
  int descriptor() const { return fd_.get(); }
  bool has_changed() const;

 private:
  void read_cells(std::int64_t offset, Buffers outs) const override;
  std::int64_t read_some(std::int64_t offset, std::span<const iovec> buffers) const;
  FileStamp present_stamp() const;

  Fd fd_;
  ino_t inode_ = 0;
  detail::FileSystem file_system_;
  bool is_directory_ = false;
  bool may_be_a_copy_ = false;
};

}  // namespace bw::io
