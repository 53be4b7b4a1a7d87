#pragma once

#include <blockwork/input.hpp>
#include <cstddef>
#include <cstdint>
#include <exception>
#include <functional>
#include <memory>
#include <span>
#include <string>

namespace bw::io {

// Throws BadInput with the line "PATH: REASON".
[[noreturn]] void refuse(const std::string& path, const std::string& reason);
[[noreturn]] void refuse_as_changed(const std::string& path);
// For a path that names no file. Throws if it looks like a URL, such as gs://.
void refuse_unknown_scheme(const std::string& path);

// What tells the file that was inspected from any other that has had its name.
struct FileVersion {
  FileStamp stamp;
  std::string etag{};       // of an object
  FileStamp inode{};        // of a local file. It is the same, unless that may be a copy.
  std::string signature{};  // of a URL; see objects::unknown_signature_of
};

// A file that is open for reading: a LocalFile, or a RemoteFile if its path is a URL. Any thread
// may use it. Failures throw BadInput, or JobFailed if its storage does not answer (see
// deadline.hpp).
//
// No cell of a file that has changed may reach an answer. If all machines see the same file, it is
// enough that one of them checks it before the output is written. If each may have its own copy,
// every read is checked, which on a local disk costs next to nothing. So is every read of an
// object.
class InputFile {
 public:
  using Buffers = std::span<const std::span<std::byte>>;

  static std::shared_ptr<const InputFile> open(const std::string& path);
  static std::shared_ptr<const InputFile> open_if_present(const std::string& path);  // or null
  // The process keeps the local files that it used last open, so that it opens each of them once,
  // and an object needs no request. Throws if the file that it opens has another stamp. A later
  // `opening` (see FileIndex) opens the path again, since another file with the same stamp may have
  // the name by now.
  static std::shared_ptr<const InputFile> open_cached(const std::string& path,
                                                      const FileVersion& version,
                                                      std::uint64_t opening = 0);
  // Opens it afresh, and keeps it for open_cached. Null if it is absent.
  static std::shared_ptr<const InputFile> open_and_cache(const std::string& path);

  virtual ~InputFile() = default;

  const std::string& path() const { return path_; }
  const FileVersion& version() const { return version_; }
  FileStamp stamp() const { return version_.stamp; }
  std::int64_t size() const { return version_.stamp.bytes; }
  virtual bool is_directory() const { return false; }
  virtual bool is_on_shared_file_system() const = 0;  // of a kind that is known to be
  // Whether the job has several hosts, and this is not on a file system that is known to be shared.
  virtual bool may_be_a_copy() const { return false; }
  // Whether the system has that byte in memory. False if it cannot tell.
  virtual bool is_cached(std::int64_t /*offset*/) const { return false; }
  // Asks the system to bring a range into its memory, and does not wait for it.
  virtual void will_read(std::int64_t /*offset*/, std::int64_t /*bytes*/) const {}

  // These fill all that they are given, or throw. The first is for cells. The second is for headers
  // and indexes, which are read in many small pieces.
  void read(std::int64_t offset, std::span<std::byte> out) const;
  std::string read(std::int64_t offset, std::int64_t bytes) const;

  // Buffers that are to be filled one after another from an offset on.
  struct Range {
    const InputFile* file;
    std::int64_t offset;
    std::vector<std::span<std::byte>> outs;
  };
  // Reads ranges of local files in turn, or of objects side by side, in steps of a few megabytes.
  // `on_end` hears of each range as it ends, with its error if it had one. `on_progress` is called
  // whenever bytes have come, and must not throw.
  using OnEnd = std::function<void(std::size_t range, const std::exception_ptr&)>;
  static void read_all(std::span<const Range> ranges, const OnEnd& on_end,
                       const std::function<void()>& on_progress);
  static void read_all(std::span<const Range> ranges);  // throws the first error

  void check_range(std::int64_t offset, std::int64_t bytes) const;
  virtual void check_unchanged() const {}
  // Throws if a program has it open for writing, as far as the system can tell.
  virtual void check_not_being_written() const {}
  // Reports damage, unless one of those two is the better explanation.
  [[noreturn]] void damaged(const std::string& what) const;

 protected:
  InputFile(std::string path, FileVersion version)
      : path_(std::move(path)), version_(std::move(version)) {}

  virtual void read_cells(std::int64_t offset, Buffers outs) const = 0;
  virtual void read_metadata(std::int64_t offset, std::span<std::byte> out) const {
    read_cells(offset, {&out, 1});
  }

 private:
  std::string path_;
  FileVersion version_;
};

}  // namespace bw::io
