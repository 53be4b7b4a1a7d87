#pragma once

#include <sys/types.h>
#include <sys/uio.h>

#include <blockwork/input.hpp>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <string>

#include "base/fd.hpp"

namespace bw::io {

// Throws BadInput with the line "PATH: REASON".
[[noreturn]] void refuse(const std::string& path, const std::string& reason);
[[noreturn]] void refuse_as_changed(const std::string& path);

// A file that is open for reading. Any thread may use it. Failures throw BadInput, or JobFailed
// if its storage does not answer (see deadline.hpp).
//
// No cell of a file that has changed may reach an answer. If all machines see the same file, it is
// enough that one of them checks it before the output is written. If each may have its own copy,
// every read is checked, which on a local disk costs next to nothing.
class InputFile : public std::enable_shared_from_this<InputFile> {
 public:
  static std::shared_ptr<const InputFile> open(const std::string& path);
  static std::shared_ptr<const InputFile> open_if_present(const std::string& path);  // or null
  // The process keeps the files that it used last open, so that it opens each of them once. Throws
  // if the file that it opens has another stamp. A later `opening` (see FileIndex) opens the path
  // again, since another file with the same stamp may have the name by now.
  static std::shared_ptr<const InputFile> open_cached(const std::string& path, FileStamp stamp,
                                                      std::uint64_t opening = 0);
  // Opens it afresh, and keeps it for open_cached. Null if it is absent.
  static std::shared_ptr<const InputFile> open_and_cache(const std::string& path);

  InputFile(std::string path, int descriptor);

  const std::string& path() const { return path_; }
  FileStamp stamp() const { return stamp_; }
  std::int64_t size() const { return stamp_.bytes; }
  bool is_directory() const { return is_directory_; }
  bool is_on_shared_file_system() const { return is_shared_; }  // of a kind that is known to be
  // Whether the job has several hosts, and this is not on a file system that is known to be shared.
  bool may_be_a_copy() const { return may_be_a_copy_; }

  // Fills `out`, or throws.
  void read(std::int64_t offset, std::span<std::byte> out) const;
  // Fills them one after another, with one request if the system allows.
  void read(std::int64_t offset, std::span<const std::span<std::byte>> outs) const;
  std::string read(std::int64_t offset, std::int64_t bytes) const;

  // Whether the system has that byte in memory. False if it cannot tell.
  bool is_cached(std::int64_t offset) const;

  // For FileMapping. The second is safe in a signal handler.
  int descriptor() const { return fd_.get(); }
  bool has_changed() const;

  void check_range(std::int64_t offset, std::int64_t bytes) const;
  void check_unchanged() const;
  // Throws if a program has it open for writing, as far as the system can tell.
  void check_not_being_written() const;
  // Reports damage, unless one of those two is the better explanation.
  [[noreturn]] void damaged(const std::string& what) const;

 private:
  std::int64_t read_some(std::int64_t offset, std::span<const iovec> buffers) const;
  FileStamp present_stamp() const;

  std::string path_;
  Fd fd_;
  FileStamp stamp_;
  ino_t inode_ = 0;
  bool is_shared_ = false;
  bool is_directory_ = false;
  bool may_be_a_copy_ = false;
};

}  // namespace bw::io
