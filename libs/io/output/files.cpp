#include "io/output/files.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>
#include <xxhash.h>

#include <blockwork/errors.hpp>
#include <random>

#include "io/output/netcdf_writer.hpp"
#include "io/output/zarr_writer.hpp"

namespace bw::io {
namespace {

Format format_of(const std::string& path) {
  if (path.ends_with(".csv")) return Format::csv;
  if (path.ends_with(".nc")) return Format::netcdf;
  if (path.ends_with(".zarr")) return Format::zarr;
  throw BadInput(
      fmt::format("the name of an output must end in .csv, .nc or .zarr, and '{}' does not", path));
}

std::string without_last_slashes(std::string path) {
  if (path.ends_with(".zarr/")) path.pop_back();
  return path;
}

std::uint32_t short_hash(std::string_view text) { return XXH32(text.data(), text.size(), 0); }

}  // namespace

Destination::Destination(std::string path)
    : path_(without_last_slashes(std::move(path))), format_(format_of(path_)) {
  if (format_ == Format::csv) check_writable(path_);
  if (format_ == Format::netcdf) check_netcdf_writable(path_);
  if (format_ == Format::zarr) check_zarr_writable(path_);
}

void Destination::prepare(const OutputContext& context) {
  context_ = context;
  remove_temporaries(path_, writer_tag());
}

std::string Destination::job_tag() const {
  return fmt::format("{}-{:08x}-", context_.job, short_hash(fs::path(path_).filename().native()));
}

std::string Destination::writer_tag() const {
  return fmt::format("{}{:08x}-", job_tag(), short_hash(context_.machine));
}

void Destination::fail(std::string_view reason) const {
  throw JobFailed(fmt::format("cannot write {}: {}", path_, reason));
}

void Destination::check(bool succeeded) const {
  if (!succeeded) fail(std::generic_category().message(errno));
}

OpenFile::OpenFile(const Destination& destination, const fs::path& path, int flags)
    : destination_(destination), fd_(::open(path.c_str(), flags | O_CLOEXEC, 0666)) {
  destination.check(fd() >= 0);
}

void OpenFile::write(std::uint64_t offset, std::string_view data) const {
  for (std::size_t done = 0; done < data.size();) {
    const ssize_t count =
        ::pwrite(fd(), data.data() + done, data.size() - done, static_cast<off_t>(offset + done));
    destination_.check(count > 0 || (count < 0 && errno == EINTR));
    done += std::max<ssize_t>(count, 0);
  }
  destination_.count_progress();
  if (data.empty()) return;
  ::sync_file_range(fd(), static_cast<off_t>(offset), static_cast<off_t>(data.size()),
                    SYNC_FILE_RANGE_WRITE);
}

// The kernel reports a failed writeback only once. So an error that shows here is thrown here,
// since sync() would not see it again.
void OpenFile::keep_disk_near(std::uint64_t offset, std::uint64_t max_unwritten_bytes) const {
  destination_.count_progress();
  if (offset <= max_unwritten_bytes) return;
  const auto behind = static_cast<off_t>(offset - max_unwritten_bytes);
  const int result = ::sync_file_range(fd(), 0, behind, SYNC_FILE_RANGE_WAIT_BEFORE);
  destination_.check(result == 0 || errno == ENOSYS || errno == EINVAL || errno == ESPIPE);
  ::posix_fadvise(fd(), 0, behind, POSIX_FADV_DONTNEED);
}

void OpenFile::sync() const {
  destination_.check(::fsync(fd()) == 0);
  destination_.count_progress();
}

void sync_directory(const Destination& destination, const fs::path& dir) {
  // A directory that may be written but not read cannot be synced.
  if (::access(dir.c_str(), R_OK) != 0 && errno == EACCES) return;
  OpenFile(destination, dir, O_RDONLY | O_DIRECTORY).sync();
}

std::string random_word() {
  std::random_device random;
  return fmt::format("{:08x}{:08x}", random(), random());
}

}  // namespace bw::io
