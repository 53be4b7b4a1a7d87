#pragma once

#include <atomic>
#include <blockwork/input.hpp>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>

namespace bw::io {

// Throws BadInput with the line "PATH: REASON".
[[noreturn]] void refuse(const std::string& path, const std::string& reason);

// A file that is open for reading. Any thread may use it. Failures throw BadInput.
class InputFile {
 public:
  static std::shared_ptr<const InputFile> open(const std::string& path);
  static std::shared_ptr<const InputFile> open_if_present(const std::string& path);  // or null
  // The process keeps the files that it used last open, so that it opens each of them once. It
  // takes this stamp on trust, until check_reads() or until it closes the file.
  static std::shared_ptr<const InputFile> open_cached(const std::string& path, FileStamp stamp);
  // Opens it afresh, and keeps it for open_cached. Null if it is absent.
  static std::shared_ptr<const InputFile> open_and_cache(const std::string& path);
  // Throws if a file from open_cached() has changed that was read since the last call.
  static void check_reads();
  static void check_reads_of(const std::string& path);

  InputFile(std::string path, int descriptor, std::optional<FileStamp> trusted = std::nullopt);
  InputFile(const InputFile&) = delete;
  InputFile& operator=(const InputFile&) = delete;
  ~InputFile();

  const std::string& path() const { return path_; }
  FileStamp stamp() const { return stamp_; }
  std::int64_t size() const { return stamp_.bytes; }
  bool is_directory() const { return is_directory_; }

  // Fills `out`, or throws.
  void read(std::int64_t offset, std::span<std::byte> out) const;
  // Fills them one after another, with one request if the system allows.
  void read(std::int64_t offset, std::span<const std::span<std::byte>> outs) const;
  std::string read(std::int64_t offset, std::int64_t bytes) const;

  // Whether the system has that byte in memory. False if it cannot tell.
  bool is_cached(std::int64_t offset) const;

  // For FileMapping. The last two are safe in a signal handler.
  int descriptor() const { return descriptor_; }
  bool is_checked_later() const { return is_trusted_; }
  void note_read() const { has_unchecked_reads_ = is_trusted_; }
  bool has_changed() const;

  void check_range(std::int64_t offset, std::int64_t bytes) const;
  void check_unchanged() const;
  void check_if_read() const;  // since the last check, if its stamp was taken on trust
  // Reports damage, unless the file has changed, which is then the better explanation.
  [[noreturn]] void damaged(const std::string& what) const;

 private:
  std::string path_;
  int descriptor_;
  FileStamp stamp_;
  bool is_directory_ = false;
  bool is_trusted_ = false;
  mutable std::atomic<bool> has_unchecked_reads_ = false;
};

}  // namespace bw::io
