// Preloaded into a job by the tests, so that they can pace its workers, slow its disk and move its
// wall clock from outside while it runs. See shim.py, which sets the dials.

#include <dlfcn.h>
#include <fcntl.h>
#include <fnmatch.h>
#include <pthread.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <cerrno>
#include <cstdint>
#include <cstdlib>
#include <filesystem>
#include <string>
#include <utility>

namespace {

struct Dials {
  std::atomic<std::int64_t> sends_allowed;  // from workers to workers, since the start
  std::atomic<std::int64_t> sends_made;
  std::atomic<std::int64_t> clock_offset_seconds;
  std::atomic<std::int64_t> sync_delay_ms;
  std::atomic<std::int64_t> syncs_delayed;
  std::atomic<std::int64_t> fork_delay_ms;  // in a node and in its new worker
  std::array<char, 64> slow_files;          // a part of their path, in which * stands for anything
  std::atomic<std::int64_t> is_nfs;         // every file system says that it is NFS
  std::atomic<std::int64_t> paces_results;  // those that a worker sends to its node count as sends
};

int forks_deep = 0;  // a launcher forks nodes, which fork workers
bool send_refused = false;

Dials& dials();

void delay_fork(int depth) {
  if (forks_deep == depth && dials().fork_delay_ms > 0) usleep(dials().fork_delay_ms * 1000);
}

Dials& dials() {
  static Dials* const mapped = [] {
    const int file = open(std::getenv("SHIM_DIALS"), O_RDWR);
    void* memory = mmap(nullptr, sizeof(Dials), PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    if (memory == MAP_FAILED) std::abort();
    close(file);
    pthread_atfork(
        nullptr, [] { delay_fork(1); },
        [] {
          ++forks_deep;
          delay_fork(2);
        });
    return static_cast<Dials*>(memory);
  }();
  return *mapped;
}

[[maybe_unused]] const Dials& mapped_before_any_fork = dials();

template <class Function>
Function* original(Function* /*ours*/, const char* name) {
  return reinterpret_cast<Function*>(dlsym(RTLD_NEXT, name));
}

// Null until the shim is loaded. A sanitizer reads the clock inside malloc, before that too, so
// clock_gettime itself must not look anything up: that would allocate, and wait for ever.
const auto next_clock_gettime = original(clock_gettime, "clock_gettime");

// A worker's socket to its own node has no address.
bool joins_two_workers(int socket) {
  sockaddr_storage peer{};
  socklen_t size = sizeof peer;
  return forks_deep >= 2 && getpeername(socket, reinterpret_cast<sockaddr*>(&peer), &size) == 0 &&
         size > sizeof(sa_family_t);
}

// In a job that slides, workers may send nothing to each other. The result of a task is longer than
// a worker's other messages to its node.
bool is_paced_result(const msghdr& message) {
  constexpr std::size_t min_result_bytes = 400;
  if (forks_deep < 2 || dials().paces_results == 0) return false;
  std::size_t bytes = 0;
  for (std::size_t i = 0; i < message.msg_iovlen; ++i) bytes += message.msg_iov[i].iov_len;
  return bytes >= min_result_bytes;
}

void delay_sync(int file) {
  if (dials().sync_delay_ms == 0) return;
  std::error_code ignored;
  const std::string path =
      std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(file), ignored);
  const std::string pattern = std::string("*") + dials().slow_files.data() + "*";
  if (fnmatch(pattern.c_str(), path.c_str(), 0) != 0) return;
  ++dials().syncs_delayed;
  for (int waited_ms = 0; waited_ms < dials().sync_delay_ms; waited_ms += 10) usleep(10'000);
}

}  // namespace

extern "C" {

// Beyond the allowance a socket seems full, so a worker still heeds its node.
ssize_t sendmsg(int socket, const msghdr* message, int flags) {
  static const auto next = original(sendmsg, "sendmsg");
  if (joins_two_workers(socket) || is_paced_result(*message)) {
    if (dials().sends_made >= dials().sends_allowed) {
      send_refused = true;
      errno = EAGAIN;
      return -1;
    }
    ++dials().sends_made;
  }
  return next(socket, message, flags);
}

// The kernel would say at once that such a socket has room, and keep the worker at it for ever.
int epoll_wait(int poller, epoll_event* events, int most, int timeout_ms) {
  static const auto next = original(epoll_wait, "epoll_wait");
  if (!std::exchange(send_refused, false)) return next(poller, events, most, timeout_ms);
  usleep(5'000);
  return 0;
}

int fsync(int file) {
  delay_sync(file);
  return original(fsync, "fsync")(file);
}

int fstatfs(int file, struct statfs* about) noexcept {
  const int failed = original(fstatfs, "fstatfs")(file, about);
  if (dials().is_nfs != 0) about->f_type = 0x6969;
  return failed;
}

int fdatasync(int file) {
  delay_sync(file);
  return original(fdatasync, "fdatasync")(file);
}

int clock_gettime(clockid_t clock, timespec* now) noexcept {
  if (!next_clock_gettime) return static_cast<int>(syscall(SYS_clock_gettime, clock, now));
  const int failed = next_clock_gettime(clock, now);
  if (clock == CLOCK_REALTIME) now->tv_sec += dials().clock_offset_seconds;
  return failed;
}

time_t time(time_t* seconds) noexcept {
  timespec now{};
  clock_gettime(CLOCK_REALTIME, &now);
  return seconds != nullptr ? *seconds = now.tv_sec : now.tv_sec;
}

int gettimeofday(timeval* wall, void* /*zone*/) noexcept {
  timespec now{};
  clock_gettime(CLOCK_REALTIME, &now);
  *wall = {now.tv_sec, now.tv_nsec / 1000};
  return 0;
}
}
