// Preloaded into a script by tests/python/test_threads.py. A thread that has used OpenSSL takes one
// of its locks as it ends, which may be after Python has joined it. Here that lock is held during
// each of the script's forks, except one that replaces a child that was killed.

#include <dlfcn.h>
#include <openssl/err.h>
#include <pthread.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <thread>

namespace {

const pid_t script = getpid();
pthread_rwlock_t* lock_of_ending_thread = nullptr;
thread_local bool is_watched = false;
std::atomic<bool> has_killed = false;
bool holds_lock = false;

void before_fork() {
  holds_lock = getpid() == script && !has_killed.exchange(false);
  if (holds_lock) pthread_rwlock_wrlock(lock_of_ending_thread);
}

void after_fork_in_parent() {
  if (holds_lock) pthread_rwlock_unlock(lock_of_ending_thread);
}

[[maybe_unused]] const int registered = [] {
  std::thread([] {
    ERR_clear_error();
    is_watched = true;
  }).join();
  return pthread_atfork(before_fork, after_fork_in_parent, nullptr);
}();

}  // namespace

extern "C" int pthread_rwlock_wrlock(pthread_rwlock_t* lock) noexcept {
  static const auto next =
      reinterpret_cast<decltype(&pthread_rwlock_wrlock)>(dlsym(RTLD_NEXT, "pthread_rwlock_wrlock"));
  if (is_watched) lock_of_ending_thread = lock;
  return next(lock);
}

extern "C" int kill(pid_t process, int signal) noexcept {
  if (signal == SIGKILL) has_killed = true;
  return static_cast<int>(syscall(SYS_kill, process, signal));
}
