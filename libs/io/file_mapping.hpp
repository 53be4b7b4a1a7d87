#pragma once

#include <atomic>
#include <csignal>
#include <cstddef>
#include <memory>
#include <vector>

#include "io/local_file.hpp"

namespace bw::io {

// A range of an input file, seen in the system's page cache without a copy.
//
// Touching a mapping of a file that has shrunk raises SIGBUS. The first mapping installs a handler
// that shows zeros instead if the file has changed, so whoever maps a file must check its stamp
// before trusting a result. Any other SIGBUS goes to the handler that was
// there before.
class FileMapping {
 public:
  // Null if the system refuses, the process has too many, or the file is an object or may be this
  // machine's own copy, whose cells must be checked before they are used. Nor is a file on a shared
  // file system mapped, since no deadline could end the wait for a page.
  static std::shared_ptr<FileMapping> map(const std::shared_ptr<const InputFile>& input,
                                          std::int64_t offset, std::int64_t bytes);

  FileMapping(const FileMapping&) = delete;
  ~FileMapping();

  const std::byte* data() const { return data_; }

  // Makes these bytes, counted from data(), ready to be touched. False if they cannot be read:
  // InputFile::read will then say why.
  bool prepare(std::int64_t offset, std::int64_t bytes);

 private:
  // Of bytes, counted from the first page.
  struct Stretch {
    std::int64_t begin;
    std::int64_t end;
  };

  FileMapping() = default;
  bool populate(Stretch stretch);
  bool install_guard();
  static void on_bus_error(int signal, siginfo_t* info, void* context);

  std::shared_ptr<const LocalFile> file_;
  std::span<std::byte> pages_;
  const std::byte* data_ = nullptr;
  std::vector<Stretch> ready_;  // in order, and none touches the next
  std::atomic<const FileMapping*>* slot_ = nullptr;
};

}  // namespace bw::io
