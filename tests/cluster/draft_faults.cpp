// Preloaded into a job by the tests, to give the drafts of its outputs a poor file system. That has
// no extended attributes and cannot reserve room, as NFS 3. Variables add faults:
//
//   DRAFT_FULL_AT_SYNC=TEXT   a sync fails for a draft that has this text in its first bytes
//   DRAFT_MAX_BYTES=N         a write fails if it would pass that size
//   DRAFT_STOP_AT_SYNC=FILE   the first process to sync a draft puts its id there, and stops
//   DRAFT_STOP_AT_NAME=FILE   likewise the first that is about to give a draft its name
//   DRAFT_STOP_AT_STEP=N      a process stops before the Nth call by which it syncs an attempt, or
//                             links or renames a file in it, and makes the link "stopped"
//   DRAFT_SWAP_IN=FOLDER      that folder or file takes the output's name just before the draft
//   DRAFT_NO_EXCHANGE=WHEN    a rename takes no flags, as on NFS. With "last", the swap waits for a
//                             call that will give the draft the name
//   DRAFT_NO_LINKS=1          there are no hard links to a draft
//   DRAFT_FAILED_LINK=1       a link to an output that was set aside fails with EIO
//   DRAFT_DIE_IF_VACANT=1     the process is killed as soon as it has moved an output away
//   DRAFT_DIE_AT_EXCHANGE=N   the process is killed just before its Nth exchange of two names
//   DRAFT_HUNG=FILE           rmdir hangs in the process whose id is in that link
//   DRAFT_FULL_FOLDER=FOLDER  a write fails for any file beneath it, while it has one named "full"
//   DRAFT_FAILED_READ=N       the Nth read of a store's root metadata fails, in each process
//   DRAFT_FAILED_WRITE=N      the Nth write to a draft fails, in each process

#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <string>

namespace {

std::string link_to(int fd) { return "/proc/self/fd/" + std::to_string(fd); }

bool is_draft(int fd) {
  std::error_code ignored;
  return std::filesystem::read_symlink(link_to(fd), ignored).filename() == "output.part";
}

void count_step(const std::filesystem::path& one, const std::filesystem::path& other = {}) {
  static std::atomic<int> steps = 0;
  const auto is_in_attempt = [](const std::filesystem::path& path) {
    return path.parent_path().filename().native().starts_with("attempt-");
  };
  const char* nth = std::getenv("DRAFT_STOP_AT_STEP");
  if (nth != nullptr && (is_in_attempt(one) || is_in_attempt(other)) && ++steps == std::stoi(nth) &&
      symlink(std::to_string(getpid()).c_str(), "stopped") == 0)
    raise(SIGSTOP);
}

int fail_with(int error) {
  errno = error;
  return -1;
}

}  // namespace

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
extern "C" {

int fsetxattr(int, const char*, const void*, size_t, int) { return fail_with(ENOTSUP); }

int fallocate(int fd, int mode, off_t offset, off_t length) {
  if (is_draft(fd)) return fail_with(EOPNOTSUPP);
  return static_cast<int>(syscall(SYS_fallocate, fd, mode, offset, length));
}

int fsync(int fd) {
  std::error_code ignored;
  count_step(std::filesystem::read_symlink(link_to(fd), ignored) / "its names");
  if (const char* text = std::getenv("DRAFT_FULL_AT_SYNC"); text != nullptr && is_draft(fd)) {
    std::string start(16, '\0');
    std::ifstream(link_to(fd)).read(start.data(), std::ssize(start));
    if (start.find(text) != std::string::npos) return fail_with(ENOSPC);
  }
  if (const char* file = std::getenv("DRAFT_STOP_AT_SYNC"); file != nullptr && is_draft(fd)) {
    if (symlink(std::to_string(getpid()).c_str(), file) == 0) raise(SIGSTOP);
  }
  return static_cast<int>(syscall(SYS_fsync, fd));
}

int renameat2(int from_folder, const char* from, int to_folder, const char* to, unsigned flags) {
  if (flags == RENAME_EXCHANGE) count_step(from, to);
  if (const char* file = std::getenv("DRAFT_STOP_AT_NAME"); file != nullptr && flags != 0) {
    if (symlink(std::to_string(getpid()).c_str(), file) == 0) raise(SIGSTOP);
  }
  const char* no_exchange = flags == 0 ? nullptr : std::getenv("DRAFT_NO_EXCHANGE");
  if (no_exchange != nullptr && std::string(no_exchange) == "last") return fail_with(EINVAL);
  if (const char* folder = std::getenv("DRAFT_SWAP_IN"); folder != nullptr) {
    syscall(SYS_renameat2, AT_FDCWD, folder, to_folder, to, flags & ~RENAME_NOREPLACE);
  }
  if (no_exchange != nullptr) return fail_with(EINVAL);
  if (const char* nth = std::getenv("DRAFT_DIE_AT_EXCHANGE");
      nth != nullptr && flags == RENAME_EXCHANGE) {
    static std::atomic<int> exchanges = 0;
    if (++exchanges == std::stoi(nth)) raise(SIGKILL);
  }
  return static_cast<int>(syscall(SYS_renameat2, from_folder, from, to_folder, to, flags));
}

int rename(const char* from, const char* to) {
  count_step(from, to);
  if (std::filesystem::path(to).stem() == "out") return renameat2(AT_FDCWD, from, AT_FDCWD, to, 0);
  const auto result = static_cast<int>(syscall(SYS_renameat2, AT_FDCWD, from, AT_FDCWD, to, 0));
  if (std::getenv("DRAFT_DIE_IF_VACANT") != nullptr &&
      std::filesystem::path(from).stem() == "out") {
    raise(SIGKILL);
  }
  return result;
}

int link(const char* from, const char* to) {
  count_step(from, to);
  if (std::getenv("DRAFT_FAILED_LINK") != nullptr &&
      std::filesystem::path(from).filename().native().starts_with("earlier")) {
    return fail_with(EIO);
  }
  if (std::filesystem::path(to).stem() == "out" && access(to, F_OK) != 0) {
    if (std::getenv("DRAFT_NO_LINKS") != nullptr) return fail_with(EPERM);
    if (const char* file = std::getenv("DRAFT_SWAP_IN"); file != nullptr) {
      syscall(SYS_renameat2, AT_FDCWD, file, AT_FDCWD, to, 0);
    }
  }
  return static_cast<int>(syscall(SYS_linkat, AT_FDCWD, from, AT_FDCWD, to, 0));
}

int rmdir(const char* path) {
  const char* file = std::getenv("DRAFT_HUNG");
  std::error_code none;
  while (file != nullptr && std::filesystem::read_symlink(file, none) == std::to_string(getpid())) {
    usleep(10'000);
  }
  return static_cast<int>(syscall(SYS_unlinkat, AT_FDCWD, path, AT_REMOVEDIR));
}

ssize_t pread(int fd, void* bytes, size_t count, off_t offset) {
  if (const char* nth = std::getenv("DRAFT_FAILED_READ"); nth != nullptr) {
    static std::atomic<int> reads = 0;
    std::error_code ignored;
    const std::filesystem::path file = std::filesystem::read_symlink(link_to(fd), ignored);
    if (file.native().ends_with("output.part/zarr.json") && ++reads == std::stoi(nth))
      return fail_with(EIO);
  }
  return syscall(SYS_pread64, fd, bytes, count, offset);
}

ssize_t pwrite(int fd, const void* bytes, size_t count, off_t offset) {
  static std::atomic<int> writes = 0;
  const char* nth = std::getenv("DRAFT_FAILED_WRITE");
  if (nth != nullptr && is_draft(fd) && ++writes == std::stoi(nth)) return fail_with(EIO);
  const char* limit = std::getenv("DRAFT_MAX_BYTES");
  if (limit != nullptr && offset + count > std::stoul(limit) && is_draft(fd)) {
    return fail_with(ENOSPC);
  }
  if (const char* folder = std::getenv("DRAFT_FULL_FOLDER"); folder != nullptr) {
    std::error_code ignored;
    if (std::filesystem::read_symlink(link_to(fd), ignored).native().starts_with(folder) &&
        std::filesystem::exists(std::filesystem::path(folder) / "full", ignored))
      return fail_with(ENOSPC);
  }
  return syscall(SYS_pwrite64, fd, bytes, count, offset);
}

ssize_t pwrite64(int fd, const void* bytes, size_t count, off_t offset) {
  return pwrite(fd, bytes, count, offset);
}
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
