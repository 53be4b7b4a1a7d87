#include "storage/file.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/random.h>
#include <sys/stat.h>
#include <unistd.h>

#include <charconv>

#include "base/require.hpp"
#include "storage/permissions.hpp"

namespace bw::storage {
namespace {

FileStatus status_from(const struct stat& found) {
  return {.device = found.st_dev,
          .inode = found.st_ino,
          .bytes = static_cast<std::uint64_t>(found.st_size),
          .regular = S_ISREG(found.st_mode),
          .modified_ns = found.st_mtim.tv_sec * 1'000'000'000 + found.st_mtim.tv_nsec};
}

// Repeats pread or pwrite, which move less than 2 GiB at a time.
bool transfer_all(auto call, int fd, auto* data, std::uint64_t size, std::uint64_t offset) {
  for (std::uint64_t done = 0; done < size;) {
    const ssize_t moved = call(fd, data + done, size - done, static_cast<off_t>(offset + done));
    if (moved < 0 && errno == EINTR) continue;
    if (moved <= 0) return false;
    done += static_cast<std::uint64_t>(moved);
  }
  return true;
}

}  // namespace

std::optional<FileStatus> status_of(const Path& path) {
  struct stat found {};
  if (::stat(through_held(path).c_str(), &found) != 0) return std::nullopt;
  return status_from(found);
}

// An NFS client bypasses its cache when it is about to create a name. So this tries to link a
// directory to the name, which always fails, but with EEXIST only if the name is taken.
std::optional<bool> is_name_taken(const Path& path) {
  if (status_of(path)) return true;
  if (errno != ENOENT) return std::nullopt;
  const Path parent = path.has_parent_path() ? path.parent_path() : ".";
  return ::link((through_held(parent).path() / ".").c_str(), through_held(path).c_str()) != 0 &&
         errno == EEXIST;
}

// This makes a change of its own, since the server's reply to that tells an NFS client that others
// have changed the directory too.
void refresh_directory(const Path& dir) {
  const Path scratch = scratch_name(dir / "refresh");
  if (File(scratch, O_WRONLY | O_CREAT | O_EXCL)) ::unlink(through_held(scratch).c_str());
}

// O_NONBLOCK means nothing to a regular file, but keeps a stray FIFO from hanging the open.
File::File(const Path& path, int flags, Readers readers)
    : fd_(::open(through_held(path).c_str(), flags | O_CLOEXEC | O_NONBLOCK,
                 readers == Readers::by_umask ? 0666 : 0600)) {
  if (readers == Readers::as_directory) share_as_directory(fd(), path);
}

std::optional<FileStatus> File::status() const {
  struct stat found {};
  if (::fstat(fd(), &found) != 0) return std::nullopt;
  return status_from(found);
}

std::optional<Bytes> File::read(std::uint64_t offset, std::uint64_t size) const {
  Bytes bytes(size);
  if (!transfer_all(::pread, fd(), bytes.data(), size, offset)) return std::nullopt;
  return bytes;
}

std::optional<Bytes> File::read_whole(std::uint64_t max_bytes) const {
  const auto found = status();
  if (!found || !found->regular || found->bytes > max_bytes) return std::nullopt;
  return read(0, found->bytes);
}

bool File::write(std::uint64_t offset, std::string_view data) const {
  return transfer_all(::pwrite, fd(), data.data(), data.size(), offset);
}

bool File::truncate(std::uint64_t size) const {
  return ::ftruncate(fd(), static_cast<off_t>(size)) == 0;
}

bool File::sync() const { return ::fdatasync(fd()) == 0; }

std::optional<std::vector<std::string>> names_in(const Path& dir) {
  std::vector<std::string> names;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(through_held(dir), error), end;
       !error && entry != end; entry.increment(error)) {
    names.push_back(entry->path().filename());
  }
  if (error) return std::nullopt;
  return names;
}

std::string numbered_name(std::string_view prefix, std::uint64_t number) {
  return fmt::format("{}{:08}", prefix, number);
}

std::optional<std::uint64_t> number_in(std::string_view name, std::string_view prefix) {
  if (!name.starts_with(prefix)) return std::nullopt;
  std::int64_t number = 0;  // signed, so that there is always room to count on from it
  std::from_chars(name.data() + prefix.size(), name.data() + name.size(), number);
  if (number <= 0 || numbered_name(prefix, number) != name) return std::nullopt;
  return number;
}

Path scratch_name(const Path& path) {
  std::uint64_t random = 0;
  BW_REQUIRE(::getrandom(&random, sizeof random, 0) == sizeof random);
  return fmt::format("{}.{:016x}.tmp", path.native(), random);
}

bool try_replace_file(const Path& path, std::string_view content, Durable durable,
                      Readers readers) {
  const Path scratch = scratch_name(path);
  const auto write = [&] {
    const File file(scratch, O_WRONLY | O_CREAT | O_EXCL, readers);
    return file && file.write(0, content) && (durable == Durable::no || file.sync());
  };
  if (write() && ::rename(through_held(scratch).c_str(), through_held(path).c_str()) == 0) {
    return durable == Durable::no || sync_directory(std::filesystem::absolute(path).parent_path());
  }
  const int reason = errno;
  ::unlink(through_held(scratch).c_str());
  errno = reason;
  return false;
}

static std::string unsynced_folder;

void leave_directories_unsynced(const Path& folder) { unsynced_folder = folder / ""; }

static bool is_left_unsynced(const Path& dir) {
  return !unsynced_folder.empty() && (dir / "").native().starts_with(unsynced_folder);
}

bool sync_directory(const Path& dir) {
  if (is_left_unsynced(dir)) return true;
  const File file(dir, O_RDONLY | O_DIRECTORY);
  // Some network file systems refuse with EINVAL, because their directories are always in sync.
  return file && (::fsync(file.fd()) == 0 || errno == EINVAL);
}

bool sync_ancestors(const Path& dir) {
  if (is_left_unsynced(dir)) return true;
  std::error_code error;
  Path path = std::filesystem::canonical(through_held(dir), error);
  while (!error && path.has_relative_path()) {
    path = path.parent_path();
    // We cannot have created anything in a directory that we may not write to, nor in any above it.
    if (::access(through_held(path).c_str(), R_OK | W_OK) != 0) break;
    if (!sync_directory(path)) return false;
  }
  return !error;
}

}  // namespace bw::storage
