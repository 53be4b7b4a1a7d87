#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <string>

namespace bw::io {

// Throws BadInput with the line "PATH: REASON".
[[noreturn]] void refuse(const std::string& path, const std::string& reason);

// Tells whether a file is still the one that was inspected.
struct FileStamp {
  std::int64_t bytes = 0;
  std::int64_t modified_ns = 0;

  static FileStamp of(const std::string& path);  // throws BadInput
  friend bool operator==(const FileStamp&, const FileStamp&) = default;
};

// A file that is open for reading. Any thread may use it. Failures throw BadInput.
class InputFile {
 public:
  static std::shared_ptr<const InputFile> open(const std::string& path);
  static std::shared_ptr<const InputFile> open_if_present(const std::string& path);  // or null
  // The process keeps the files that it used last open, so that it opens each of them once. Throws
  // if the file no longer has this stamp.
  static std::shared_ptr<const InputFile> open_cached(const std::string& path, FileStamp stamp);

  InputFile(std::string path, int descriptor);
  InputFile(const InputFile&) = delete;
  InputFile& operator=(const InputFile&) = delete;
  ~InputFile();

  const std::string& path() const { return path_; }
  FileStamp stamp() const { return stamp_; }  // when it was opened
  std::int64_t size() const { return stamp_.bytes; }

  // Fills `out`, or throws.
  void read(std::int64_t offset, std::span<std::byte> out) const;
  std::string read(std::int64_t offset, std::int64_t bytes) const;

  void check_unchanged() const;
  // Reports damage, unless the file has changed, which is then the better explanation.
  [[noreturn]] void damaged(const std::string& what) const;

 private:
  std::string path_;
  int descriptor_;
  FileStamp stamp_;
};

}  // namespace bw::io
