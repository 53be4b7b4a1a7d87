#include "io/output/files.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/magic.h>
#include <sys/inotify.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#include <unistd.h>
#include <xxhash.h>

#include <csignal>
#include <random>

#include "io/output/file_checksum.hpp"

namespace bw::io {

OpenFile::OpenFile(const Destination& destination, const fs::path& path, int flags)
    : destination_(destination), fd_(::open(path.c_str(), flags | O_CLOEXEC, 0666)) {
  destination.check(fd() >= 0);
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

DraftWatch::DraftWatch(const Destination& destination, fs::path draft)
    : destination_(destination),
      draft_(std::move(draft)),
      events_(::inotify_init1(IN_NONBLOCK | IN_CLOEXEC)),
      is_watched_(events_ &&
                  ::inotify_add_watch(events_.get(), draft_.c_str(), IN_CLOSE_WRITE) >= 0) {}

// On these file systems every writer goes through this kernel. One that has closed the file has
// left an event, and the lease is refused while any other has it open or mapped. It is given back
// at once. Should somebody open the file in that moment, we get a signal that is harmless.
bool DraftWatch::would_see_any_writer(const OpenFile& file) const {
  constexpr std::array<std::uint32_t, 4> local{EXT4_SUPER_MAGIC, XFS_SUPER_MAGIC, BTRFS_SUPER_MAGIC,
                                               TMPFS_MAGIC};
  struct statfs about {};
  return is_watched_ && ::fstatfs(file.fd(), &about) == 0 &&
         std::ranges::count(local, static_cast<std::uint32_t>(about.f_type)) > 0 &&
         ::fcntl(file.fd(), F_SETSIG, SIGWINCH) == 0 &&
         ::fcntl(file.fd(), F_SETLEASE, F_WRLCK) == 0 &&
         ::fcntl(file.fd(), F_SETLEASE, F_UNLCK) == 0;
}

void DraftWatch::expect(std::uint64_t offset, std::string_view data) {
  if (!data.empty()) expect(offset, checksum_of(data));
}

void DraftWatch::expect(std::uint64_t offset, const Checksum& checksum) {
  const std::lock_guard lock(mutex_);
  if (!extents_.emplace(offset, checksum).second) fail();
}

void DraftWatch::accept_the_rest(std::uint64_t size) {
  std::uint64_t next = 0;
  const auto accept_up_to = [&](std::uint64_t end) {
    if (end < next || end > size) fail();
    if (end == next) return;
    const Bytes found = read_range(destination_, draft_, next, end - next);
    if (found.size() != end - next) fail();
    expect(next, found.text());
  };
  for (const auto& [offset, checksum] : extents_) {
    accept_up_to(offset);
    next = offset + checksum.size;
  }
  accept_up_to(size);
}

void DraftWatch::check(const OpenFile& file) const {
  check_for_other_writers(file);
  for (const auto& [offset, checksum] : extents_) {
    if (checksum_of(read_range(destination_, draft_, offset, checksum.size).text()) != checksum) {
      fail();
    }
    destination_.count_progress();
  }
}

CheckedFile DraftWatch::check_whole(const OpenFile& file, std::uint64_t size,
                                    Checksum read_before) const {
  CheckedFile checked{{}, size_and_time(draft_)};
  for (const auto& [offset, checksum] : extents_) {
    BW_REQUIRE(offset == checked.checksum.size);
    checked.checksum.append(checksum);
  }
  BW_REQUIRE(checked.checksum.size == size);
  if (read_before.size > 0 && !would_see_any_writer(file)) read_before = {};
  check_for_other_writers(file);
  const auto rest = checksums_of_files(
      destination_, std::array{FileToRead{draft_, size - read_before.size, read_before.size}});
  destination_.check(rest || errno == ENOENT);
  if (!rest) fail();
  read_before.append(rest->front());
  if (read_before != checked.checksum || file.size() != size) fail();
  return checked;
}

void DraftWatch::check_for_other_writers(const OpenFile& file) const {
  inotify_event event{};
  const bool is_written = events_ && ::read(events_.get(), &event, sizeof event) > 0 &&
                          (event.mask & IN_CLOSE_WRITE) != 0;
  struct stat ours {};
  struct stat named {};
  const bool is_replaced = ::fstat(file.fd(), &ours) == 0 && ::lstat(draft_.c_str(), &named) == 0 &&
                           ours.st_ino != named.st_ino;
  if (is_written || is_replaced) fail();
}

void DraftWatch::fail() const {
  destination_.fail("another process has changed " + draft_.native() +
                    "; to write it again: blockwork resume");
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

bool is_same_file(const fs::path& one, const fs::path& other) {
  struct stat first {};
  struct stat second {};
  return ::lstat(one.c_str(), &first) == 0 && ::lstat(other.c_str(), &second) == 0 &&
         first.st_dev == second.st_dev && first.st_ino == second.st_ino;
}

// A link fails if the name is taken, and says that first even where there are no hard links. NFS
// also says it if the request was repeated.
bool take_vacant_name(const fs::path& file, const fs::path& name) {
  if (::link(file.c_str(), name.c_str()) == 0) return true;
  // Any other error says nothing about the name, and a rename would destroy what has it.
  if (struct stat about{}; errno != EEXIST && ::lstat(name.c_str(), &about) != 0) {
    return errno == ENOENT && ::rename(file.c_str(), name.c_str()) == 0;
  }
  const bool is_own = is_same_file(file, name);
  errno = EEXIST;
  return is_own;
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

namespace {

// It goes by descriptors, so that no folder can be swapped for a link meanwhile.
void remove_files(const Destination& destination, int parent, const char* name) {
  if (::unlinkat(parent, name, 0) == 0) return destination.count_progress();
  const Fd folder(::openat(parent, name, O_RDONLY | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC));
  if (!folder) return;
  for (const std::string& entry : names_in(fmt::format("/proc/self/fd/{}", folder.get()))) {
    remove_files(destination, folder.get(), entry.c_str());
  }
}

}  // namespace

// On a file server a store's chunks take minutes, so they go first, and count as progress. The rest
// stops at the first surprise, such as a file that another launcher has just removed, so it is
// repeated.
void remove_tree(const Destination& destination, const fs::path& path) {
  remove_files(destination, AT_FDCWD, path.c_str());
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
