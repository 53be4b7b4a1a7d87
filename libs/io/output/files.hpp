#pragma once

// The file calls that writers need. Each throws JobFailed with the name of the output.

#include <atomic>
#include <blockwork/output.hpp>
#include <filesystem>

#include "base/fd.hpp"

namespace bw::io {

namespace fs = std::filesystem;

enum class Format : std::uint8_t { csv, netcdf, zarr };

// Where an output goes, and whose temporary files lie beside it.
class Destination {
 public:
  // Throws BadInput unless `path` has the ending of a format and can be written.
  explicit Destination(std::string path);

  const std::string& path() const { return path_; }
  Format format() const { return format_; }
  const OutputContext& context() const { return context_; }

  // Removes the temporary files that an earlier launcher of this name left when it was killed.
  void prepare(const OutputContext& context);
  void remove_all_temporaries() const noexcept { remove_temporaries(path_, job_tag()); }

  std::string job_tag() const;  // begins the name of all that this job keeps beside this output
  std::string writer_tag() const;

  // For Output::progress. Any thread may call these.
  void count_progress() const { ++*progress_; }
  std::uint64_t progress() const { return *progress_; }

  [[noreturn]] void fail(std::string_view reason) const;
  void check(bool succeeded) const;  // with errno for a reason

 private:
  std::string path_;
  Format format_;
  OutputContext context_;
  std::unique_ptr<std::atomic<std::uint64_t>> progress_ =
      std::make_unique<std::atomic<std::uint64_t>>();
};

class OpenFile {
 public:
  OpenFile(const Destination& destination, const fs::path& path, int flags);  // those of open(2)

  int fd() const { return fd_.get(); }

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

void sync_directory(const Destination& destination, const fs::path& dir);

std::string random_word();

}  // namespace bw::io
