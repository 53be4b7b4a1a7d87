// Preloaded into a job, it gives a local disk the habits of a shared file system's client. The
// variable SHARED_FS picks them:
//
//   no-locks  fcntl has no locks, as on Lustre mounted without `flock`.
//   localflock  Every lock is granted, as if its holder were on another machine. The file "mounts"
//             takes the place of the table of mounts.
//   lookups   A ledger's record that was found absent stays so for stat and open, until this
//   process
//             tries to make that name. FUSE does so with a `negative_timeout`.
//   nocto     The same, but until this process makes any file in the ledger, as on NFS with
//   `nocto`.
//   nfs       Every file system says that it is NFS.
//   served    Only /dev/shm does.
//   unlisted  Listing a directory named "sst" never returns.
//   stalls    A read of over 64 KB never returns, as on a hard mount whose server has gone.
//   unread    Nor does a plain read of a file named "input".

#include <dirent.h>
#include <dlfcn.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <cerrno>
#include <cstdarg>
#include <cstdlib>
#include <cstring>
#include <filesystem>
#include <string>

namespace {

template <class Function>
Function* original(Function* /*ours*/, const char* name) {
  return reinterpret_cast<Function*>(dlsym(RTLD_NEXT, name));
}

bool has(const char* habit) {
  const char* habits = std::getenv("SHARED_FS");
  return habits != nullptr && std::strstr(habits, habit) != nullptr;
}

std::array<std::atomic<bool>, 1 << 16> seen_absent;

// Null unless `path` is a record.
std::atomic<bool>* entry_for(const char* path) {
  const char* name = std::strstr(path, "/record-");
  if (name == nullptr || std::strlen(name) != 16 || !(has("lookups") || has("nocto"))) {
    return nullptr;
  }
  return &seen_absent[std::atol(name + 8) % seen_absent.size()];
}

// By where its folder really is, since `path` may begin with a descriptor.
bool is_in_ledger(const char* path) {
  std::error_code absent;
  const auto folder = std::filesystem::canonical(std::filesystem::path(path).parent_path(), absent);
  return (folder / "").native().find("/ledger/") != std::string::npos;
}

int look_up(const char* path, const auto& call) {
  std::atomic<bool>* absent = entry_for(path);
  if (absent != nullptr && *absent) {
    errno = ENOENT;
    return -1;
  }
  const int result = call();
  if (absent != nullptr && result < 0 && errno == ENOENT) *absent = true;
  return result;
}

std::string path_of(int file) {
  std::error_code ignored;
  return std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(file), ignored);
}

}  // namespace

extern "C" {

int fcntl(int file, int command, ...) {
  va_list arguments;
  va_start(arguments, command);
  void* argument = va_arg(arguments, void*);
  va_end(arguments);
  if (has("no-locks") && (command == F_SETLK || command == F_OFD_SETLK || command == F_OFD_GETLK)) {
    errno = ENOSYS;
    return -1;
  }
  if (has("localflock") && command == F_SETLK) return 0;
  return original(fcntl, "fcntl")(file, command, argument);
}

FILE* fopen64(const char* path, const char* mode) {
  const bool is_table = has("localflock") && std::strcmp(path, "/proc/self/mountinfo") == 0;
  return original(fopen64, "fopen64")(is_table ? "mounts" : path, mode);
}

int stat(const char* path, struct stat* status) noexcept {
  return look_up(path, [&] { return fstatat(AT_FDCWD, path, status, 0); });
}

int open(const char* path, int flags, ...) {
  va_list arguments;
  va_start(arguments, flags);
  const auto mode = va_arg(arguments, mode_t);
  va_end(arguments);
  if (has("nocto") && (flags & O_CREAT) != 0 && is_in_ledger(path)) {
    for (std::atomic<bool>& absent : seen_absent) absent.store(false, std::memory_order_relaxed);
  }
  return look_up(path, [&] { return openat(AT_FDCWD, path, flags, mode); });
}

int fstatfs(int file, struct statfs* about) noexcept {
  const int result = original(fstatfs, "fstatfs")(file, about);
  if (has("nfs") || (has("served") && path_of(file).starts_with("/dev/shm/")))
    about->f_type = 0x6969;
  return result;
}

dirent* readdir(DIR* directory) {
  while (has("unlisted") && path_of(dirfd(directory)).ends_with("/sst")) pause();
  return original(readdir, "readdir")(directory);
}

ssize_t preadv(int file, const iovec* buffers, int count, off_t offset) {
  while (has("stalls") && buffers[0].iov_len > 64 << 10) pause();
  return original(preadv, "preadv")(file, buffers, count, offset);
}

ssize_t read(int file, void* buffer, size_t bytes) {
  while (has("unread") && path_of(file).ends_with("/input")) pause();
  return original(read, "read")(file, buffer, bytes);
}

int link(const char* from, const char* to) noexcept {
  std::atomic<bool>* absent = entry_for(to);
  struct stat source {};
  // NFS believes its cache, and so refuses to link a directory without asking the server.
  if (absent != nullptr && *absent && has("nocto") && fstatat(AT_FDCWD, from, &source, 0) == 0 &&
      S_ISDIR(source.st_mode)) {
    errno = EPERM;
    return -1;
  }
  if (absent != nullptr) *absent = false;
  return linkat(AT_FDCWD, from, AT_FDCWD, to, 0);
}
}
