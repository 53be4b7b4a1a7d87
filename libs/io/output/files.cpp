#include "io/output/files.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>
#include <xxhash.h>

#include <random>

namespace bw::io {
namespace {

Fd open_draft(const fs::path& name) {
  constexpr int flags = O_WRONLY | O_CLOEXEC;
  Fd nameless(::open(name.parent_path().c_str(), flags | O_TMPFILE, 0666));
  return nameless ? std::move(nameless) : Fd(::open(name.c_str(), flags | O_CREAT | O_EXCL, 0666));
}

}  // namespace

OpenFile::OpenFile(const Destination& destination, const fs::path& path, int flags)
    : OpenFile(destination, Fd(::open(path.c_str(), flags | O_CLOEXEC, 0666))) {}

OpenFile::OpenFile(const Destination& destination, Fd fd)
    : destination_(destination), fd_(std::move(fd)) {
  destination.check(fd_.get() >= 0);
}

std::uint64_t OpenFile::size() const {
  const off_t end = ::lseek(fd(), 0, SEEK_END);
  destination_.check(end >= 0);
  return end;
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

DraftFile::DraftFile(const Destination& destination, fs::path name)
    : OpenFile(destination, open_draft(name)), name_(std::move(name)) {
  struct stat about {};
  destination.check(::fstat(fd(), &about) == 0);
  mode_ = about.st_mode & ALLPERMS;
  if (about.st_nlink == 0) path_ = fmt::format("/proc/self/fd/{}", fd());
}

// Some file systems have no modes, so this may fail.
void DraftFile::protect() const { ::fchmod(fd(), S_IRUSR); }

// If the attempt has been fenced, its folder is gone and this fails.
void DraftFile::finish() const {
  sync();
  if (path_ != name_) {
    const int linked =
        ::linkat(AT_FDCWD, path_.c_str(), AT_FDCWD, name_.c_str(), AT_SYMLINK_FOLLOW);
    destination_.check(linked == 0 || errno == EEXIST);
  }
  struct stat ours {};
  struct stat named {};
  destination_.check(::fstat(fd(), &ours) == 0 && ::lstat(name_.c_str(), &named) == 0);
  if (ours.st_ino != named.st_ino) {
    destination_.fail("another process has changed " + name_.native() +
                      "; to write it again: blockwork resume");
  }
  ::fchmod(fd(), mode_);
}

void sync_directory(const Destination& destination, const fs::path& dir) {
  // A directory that may be written but not read cannot be synced.
  if (::access(dir.c_str(), R_OK) != 0 && errno == EACCES) return;
  OpenFile(destination, dir, O_RDONLY | O_DIRECTORY).sync();
}

Bytes read_range(const Destination& destination, const fs::path& file, std::uint64_t offset,
                 std::uint64_t size) {
  const Fd fd(::open(file.c_str(), O_RDONLY | O_NOFOLLOW | O_CLOEXEC));
  if (!fd && errno == ENOENT) return {};
  std::optional<Bytes> bytes = read_from(fd, offset, size);
  destination.check(bytes.has_value());
  return std::move(bytes).value_or(Bytes());
}

std::optional<Bytes> read_from(const Fd& file, std::uint64_t offset, std::uint64_t size) {
  if (!file) return std::nullopt;
  const Bytes bytes(size);
  std::size_t done = 0;
  while (done < size) {
    const ssize_t count =
        ::pread(file.get(), bytes.data() + done, size - done, static_cast<off_t>(offset + done));
    if (count == 0) break;
    if (count < 0 && errno != EINTR) return std::nullopt;
    done += std::max<ssize_t>(count, 0);
  }
  return bytes.slice(0, done);
}

std::vector<std::string> names_in(const fs::path& dir) {
  std::error_code ignored;
  return names_in(dir, ignored);
}

std::vector<std::string> names_in(const fs::path& dir, std::error_code& error) {
  std::vector<std::string> names;
  for (fs::directory_iterator entry(dir, error), end; entry != end; entry.increment(error)) {
    names.push_back(entry->path().filename());
  }
  return names;
}

// It stops at the first surprise, such as a file that another launcher has just removed, so it is
// repeated.
void remove_tree(const fs::path& path) {
  constexpr int max_tries = 100;
  for (int tries = 0; tries < max_tries; ++tries) {
    std::error_code error;
    fs::remove_all(path, error);
    if (error != std::errc::no_such_file_or_directory && error != std::errc::directory_not_empty) {
      return;
    }
  }
}

std::string short_hash(std::string_view text) {
  return fmt::format("{:08x}", XXH32(text.data(), text.size(), 0));
}

std::string random_word() {
  std::random_device random;
  return fmt::format("{:08x}{:08x}", random(), random());
}

}  // namespace bw::io
