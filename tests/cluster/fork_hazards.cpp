// Preloaded into a job by test_fork_hazards.py. A node forks its workers while its other threads
// run, and this library creates the two hazards that follow from that.

#include <dlfcn.h>
#include <fcntl.h>
#include <pthread.h>
#include <sys/epoll.h>
#include <unistd.h>

#include <atomic>
#include <cstdlib>

namespace {

int fork_depth = 0;  // a launcher forks nodes, which fork workers
std::atomic<bool> has_begun_to_initialize = false;

// With SLOW_INITIALIZATION set, a node does not fork before some thread has called epoll_wait.
void before_fork() {
  if (fork_depth != 1 || std::getenv("SLOW_INITIALIZATION") == nullptr) return;
  while (!has_begun_to_initialize) usleep(1'000);
}

[[maybe_unused]] const int registered = pthread_atfork(before_fork, nullptr, [] { ++fork_depth; });

// Profilers and other preloaded libraries look up the function that they wrap on its first call.
// A child that is forked during that call finds the static variable locked for ever.
auto look_up_epoll_wait() {
  has_begun_to_initialize = true;
  if (std::getenv("SLOW_INITIALIZATION") != nullptr) usleep(300'000);
  return reinterpret_cast<decltype(&epoll_wait)>(dlsym(RTLD_NEXT, "epoll_wait"));
}

// With BLOCK_ONE_WORKER set to a path, the worker that is first to create that file never returns.
void block_one_worker() {
  const char* marker = std::getenv("BLOCK_ONE_WORKER");
  if (marker == nullptr || fork_depth != 2 || gettid() != getpid()) return;
  if (open(marker, O_WRONLY | O_CREAT | O_EXCL, 0600) < 0) return;
  while (true) pause();
}

}  // namespace

extern "C" int epoll_wait(int poller, epoll_event* events, int max_events, int timeout_ms) {
  static const auto next = look_up_epoll_wait();
  block_one_worker();
  return next(poller, events, max_events, timeout_ms);
}
